"""A failed fallocate of a locked, removed file changes its size, and leaves the data directory full.

Steps: the data directory is on an ext4 of 64 MiB. Write 100 bytes to a file, flock it, and remove it.
Allocate 1 GiB, which fails with ENOSPC. Append one byte, and write another file through a second mount.
Expected: the size is 101, and the other write succeeds, as for a file that has a name or no lock.
With --control, the file is not locked.
"""
import fcntl
import os
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction


def run_scenario(deployment):
    image_path, disk_path = deployment.root / "disk.image", deployment.root / "disk"
    disk_path.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-m0", image_path, "64M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image_path, disk_path], check=True)
    deployment.data_directory = disk_path / "contents"
    deployment.start_cluster(1)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    descriptor = os.open(mount_a / "scratch", os.O_RDWR | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"x" * 100)
    os.fsync(descriptor)
    if "--control" not in sys.argv:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    (mount_a / "scratch").unlink()
    if (result := capture_result(os.posix_fallocate, descriptor, 0, 1 << 30)) != "ENOSPC":
        raise RuntimeError(f"fallocate gave {result}, not ENOSPC")
    result = capture_result(os.write, descriptor, b"y")
    size = os.fstat(descriptor).st_size
    check_condition((result, size) == (1, 101), f"the append gave {result}, and the size is {size}")
    result = capture_result((mount_b / "other").write_bytes, bytes(1 << 20))
    check_condition(result == 1 << 20, f"the write of another file gave {result}")


run_reproduction(run_scenario)
