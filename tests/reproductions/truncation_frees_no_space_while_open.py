"""A truncation to 0 frees no space while another mount has the file open and idle.

Steps: put the data directory on a tmpfs of 64 MiB, with a retention of 2 s. On mount A, write a log of 40 MiB, fsync it
and keep it open. On mount B, truncate it to 0. Wait 10 retentions, and write another file of 40 MiB.
Expected: the space is free within a tenth of the retention, and the write succeeds. --control closes the log first.
"""
import os
import shutil
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
CONTENT = b"x" * (40 << 20)


def run_steps(deployment):
    disk = deployment.root / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk], check=True)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster(content_retention_ms=2000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    descriptor = os.open(mount_a / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    assert os.write(descriptor, CONTENT) == len(CONTENT)
    os.fsync(descriptor)
    if IS_CONTROL:
        os.close(descriptor)
    os.truncate(mount_b / "log", 0)
    wait_until(lambda: shutil.disk_usage(mount_b).used < 1 << 20, 20)
    used_mib = shutil.disk_usage(mount_b).used >> 20
    result = capture_result((mount_b / "next").write_bytes, CONTENT)
    check_condition(used_mib == 0,
                    f"after the truncation {used_mib} MiB stay used, and a new file's write returned {result}")


run_reproduction(run_steps)
