"""The ftruncate of a cut-off holder applies to a removed file after its lock has ended, and erases the next holder's.

Steps: a process on mount A takes an flock on a file that mount B has open too. B removes the file. nftables drops A's
packets. The process calls ftruncate(0), which waits. After the lock lease, B gets the lock, writes a record and calls
fsync. Then A's link is repaired.
Expected: ftruncate fails with EIO, and B, which still holds the lock, reads its record. --control removes nothing.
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


def run_steps(deployment):
    run_nft(RULES)
    deployment.start_cluster()
    path_b = deployment.start_mount("b") / "queue"
    os.setgid(MOUNT_GID)
    path_a = deployment.start_mount("a", timeout_ms=300000) / "queue"
    os.setgid(0)
    # A later child process would close inherited descriptors of A, and wait for the repair.
    nft_pool = multiprocessing.get_context("fork").Pool(1)
    path_b.write_bytes(b"first record\n")
    descriptor_a, descriptor_b = os.open(path_a, os.O_RDWR), os.open(path_b, os.O_RDWR)
    fcntl.flock(descriptor_a, fcntl.LOCK_EX)
    os.read(descriptor_a, 100)
    if not IS_CONTROL:
        path_b.unlink()
    nft_pool.apply(run_nft, ["add rule ip fault output ct mark 1 drop"])
    with ThreadPoolExecutor() as executor:
        future = executor.submit(capture_result, os.ftruncate, descriptor_a, 0)
        fcntl.flock(descriptor_b, fcntl.LOCK_EX)
        os.pwrite(descriptor_b, RECORD, 0)
        os.fsync(descriptor_b)
        is_waiting = not future.done()
        nft_pool.apply(run_nft, ["flush chain ip fault output"])
        result = future.result()
    check_condition(result == "EIO" or not is_waiting, f"ftruncate under the lost lock returned {result or 'success'}")
    os.posix_fadvise(descriptor_b, 0, 0, os.POSIX_FADV_DONTNEED)
    contents = capture_result(os.pread, descriptor_b, 100, 0)
    check_condition(contents == RECORD, f"the holder of the lock read {contents!r}")


run_reproduction(run_steps)
