"""The copy after a dead writer drops the space that fallocate had reserved, so writes into it fail with ENOSPC.

Steps: put the data directory on a tmpfs of 64 MiB. On mount A, posix_fallocate 16 MiB, fsync, write a header, and kill
A. On mount B, write a header again, which replaces the generation. Fill the tmpfs. Write the 16 MiB.
Expected: the write into the allocated range succeeds. --control closes the file before the kill.
"""
import os
import signal
import subprocess
import sys
import time

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
ALLOCATED_BYTES = 16 << 20


def run_steps(deployment):
    disk = deployment.root / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk], check=True)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster(content_retention_ms=2000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    descriptor = os.open(mount_a / "database", os.O_WRONLY | os.O_CREAT)
    os.posix_fallocate(descriptor, 0, ALLOCATED_BYTES)
    os.fsync(descriptor)
    os.pwrite(descriptor, b"header", 0)
    if IS_CONTROL:
        os.close(descriptor)
    deployment.stop_mount("a", signal.SIGKILL)
    descriptor = os.open(mount_b / "database", os.O_WRONLY)
    os.pwrite(descriptor, b"header", 0)
    os.fsync(descriptor)
    time.sleep(3)
    assert capture_result((disk / "filler").write_bytes, bytes(128 << 20)) == "ENOSPC"
    result = capture_result(os.pwrite, descriptor, b"x" * ALLOCATED_BYTES, 0)
    check_condition(result == ALLOCATED_BYTES, f"the write of {ALLOCATED_BYTES} allocated bytes returned {result}")


run_reproduction(run_steps)
