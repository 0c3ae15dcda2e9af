"""If the data directory is full at a truncation of a dead writer's file, the truncated space is never freed.

Steps: put the data directory on a tmpfs of 64 MiB, with a retention of 2 s. On mount A, write 40 MiB, fsync, write
again, and kill A. Fill the tmpfs. On mount B, truncate the file to 1 MiB. After 3 s, remove the filler, and wait 10
retentions.
Expected: at the latest then, about 1 MiB is used. --control writes no filler.
"""
import os
import shutil
import signal
import subprocess
import sys
import time

from harness import capture_result, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv


def run_steps(deployment):
    disk = deployment.root / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk], check=True)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster(content_retention_ms=2000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    descriptor = os.open(mount_a / "log", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"x" * (40 << 20))
    os.fsync(descriptor)
    os.write(descriptor, b"x")
    deployment.stop_mount("a", signal.SIGKILL)
    capture_result((disk / "filler").write_bytes, bytes(0 if IS_CONTROL else 64 << 20))
    os.truncate(mount_b / "log", 1 << 20)
    time.sleep(3)
    (disk / "filler").unlink()
    wait_until(lambda: shutil.disk_usage(disk).used < 4 << 20, 20)
    used_mib = shutil.disk_usage(disk).used >> 20
    check_condition(used_mib < 4, f"{used_mib} MiB are used for a file of 1 MiB")


run_reproduction(run_steps)
