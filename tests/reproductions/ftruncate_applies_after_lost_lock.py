"""The ftruncate of a cut-off holder applies after its lock has ended, and destroys the next holder's fsynced bytes.

Steps: a process on mount A takes a lock on a file. nftables drops A's packets. The process calls ftruncate(0), which
waits. After the lock lease, a process on mount B gets the lock, writes a record, calls fsync and closes. Then A's link
is repaired. "other_descriptor" instead calls ftruncate after the repair, on a second descriptor of the process that
held a POSIX lock.
Expected: ftruncate fails with EIO, and the file keeps B's record. --control calls pwrite in
place of ftruncate.
"""
import fcntl
import multiprocessing
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
MOUNT_GID = 4242
RECORD = b"record of the next holder\n"
# The mark also matches the packets of sockets that the mount has closed.
RULES = f"""table ip fault {{
    chain marking {{ type filter hook output priority 0; meta skgid {MOUNT_GID} ct mark set 1; }}
    chain output {{ type filter hook output priority 1; }}
}}"""


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def change_file(descriptor):
    if IS_CONTROL:
        return capture_result(os.pwrite, descriptor, b"late", 0)
    return capture_result(os.ftruncate, descriptor, 0)


def run_steps(deployment):
    run_nft(RULES)
    deployment.start_cluster()
    mount_b = deployment.start_mount("b")
    os.setgid(MOUNT_GID)
    mount_a = deployment.start_mount("a")
    os.setgid(0)
    lock_functions = {"flock": fcntl.flock, "lockf": fcntl.lockf, "other_descriptor": fcntl.lockf}
    descriptors = {}
    # A later child process would close inherited descriptors of A, and wait for the repair.
    nft_pool = multiprocessing.get_context("fork").Pool(1)
    for name, lock_file in lock_functions.items():
        (mount_b / name).write_bytes(b"first record\n")
        descriptors[name] = os.open(mount_a / name, os.O_RDWR)
        lock_file(descriptors[name], fcntl.LOCK_EX)
        os.read(descriptors[name], 100)
    second_descriptor = os.open(mount_a / "other_descriptor", os.O_RDWR)
    nft_pool.apply(run_nft, ["add rule ip fault output ct mark 1 drop"])
    with ThreadPoolExecutor() as executor:
        futures = {name: executor.submit(change_file, descriptors[name]) for name in ("flock", "lockf")}
        for name, lock_file in lock_functions.items():
            descriptor = os.open(mount_b / name, os.O_RDWR)
            lock_file(descriptor, fcntl.LOCK_EX)
            os.pwrite(descriptor, RECORD, 0)
            os.fsync(descriptor)
            os.close(descriptor)
        nft_pool.apply(run_nft, ["flush chain ip fault output"])
        results = {name: future.result() for name, future in futures.items()}
    results["other_descriptor"] = change_file(second_descriptor)
    for name, result in results.items():
        content = (mount_b / name).read_bytes()
        check_condition(content == RECORD, f"{name}: the old holder's call returned {result}; the file has {content}")


run_reproduction(run_steps)
