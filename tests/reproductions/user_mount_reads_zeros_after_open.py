"""On a mount that is not run by root, a new open reads zeros beyond the end of a file that nobody is changing.

Steps, all by one process: through mount A, it extends a file to 2 MB with ftruncate and keeps the descriptor. Through
mount B, it writes 10,000 bytes, truncates the file to that size and closes it. It then opens the file on A, takes a
shared flock and reads to the end. There is no concurrent call and no fault.
Expected: every round reads exactly the 10,000 bytes.
--control runs the mounts as root.
"""
import fcntl
import itertools
import os
import stat
import subprocess
import sys
import time

from harness import CLI, START_TIMEOUT_S, check_condition, is_mounted, run_as_user, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
UID = 1000
DURATION_S = 10
CONTENTS = b"b" * 10_000


def prepare_user_mounts(deployment):
    """Gives UID the cluster's files, and a /dev/fuse with the usual mode in this mount namespace."""
    device_directory = deployment.root / "devices"
    device_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", device_directory], check=True)
    os.mknod(device_directory / "fuse", stat.S_IFCHR, os.stat("/dev/fuse").st_rdev)
    os.chmod(device_directory / "fuse", 0o666)
    subprocess.run(["mount", "--bind", device_directory / "fuse", "/dev/fuse"], check=True)
    subprocess.run(["chown", "-R", str(UID), deployment.data_directory, deployment.cluster_directory], check=True)


def start_user_mount(deployment, name):
    path = deployment.root / name
    path.mkdir()
    os.chown(path, UID, UID)
    subprocess.Popen([CLI, "mount", "--data-directory", deployment.data_directory, path], cwd=deployment.root,
                     user=UID, group=UID, extra_groups=[])
    if not wait_until(lambda: is_mounted(path), START_TIMEOUT_S):
        raise RuntimeError(f"mount {name} did not start")
    return path


def read_locked_file(path):
    """It calls no fstat, unlike Python's open."""
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    contents = b"".join(iter(lambda: os.read(descriptor, 131072), b""))
    os.close(descriptor)
    return contents


def run_rounds(path_a, path_b):
    descriptor = os.open(path_a, os.O_RDWR | os.O_CREAT)
    end_time = time.monotonic() + DURATION_S
    for round_count in itertools.count(1):
        os.ftruncate(descriptor, 10)
        os.ftruncate(descriptor, 2_000_000)
        with open(path_b, "r+b") as file:
            file.write(CONTENTS)
            file.truncate()
        contents = read_locked_file(path_a)
        if contents != CONTENTS or time.monotonic() > end_time:
            break
    return round_count, contents


def check_reads(deployment):
    deployment.start_cluster()
    deployment.run_cli("chown", "--uid", 0, UID, "/")
    if not IS_CONTROL:
        prepare_user_mounts(deployment)
    mounts = [deployment.start_mount(name) if IS_CONTROL else start_user_mount(deployment, name) for name in "ab"]
    result = run_as_user(UID, run_rounds, *(mount / "file" for mount in mounts))
    assert isinstance(result, tuple), result
    round_count, contents = result
    check_condition(contents == CONTENTS,
                    f"round {round_count} read {len(contents)} bytes, {contents.count(0)} of them zeros")


run_reproduction(check_reads)
