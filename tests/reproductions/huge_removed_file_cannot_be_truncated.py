"""A locked, removed file whose size exceeds the data directory's largest file can be neither written nor shrunk.

Steps: the data directory is on ext4, whose files have at most 16 TiB. Write 100 bytes, extend the file to 32 TiB
with ftruncate, flock it, and remove it. Write one byte at offset 0, and truncate the file to 10 bytes.
Expected: both calls succeed, as for a file that has a name. With --control, the file is not locked.
"""
import fcntl
import os
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction


def run_scenario(deployment):
    image_path, disk_path = deployment.root / "disk.image", deployment.root / "disk"
    disk_path.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image_path, "16M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image_path, disk_path], check=True)
    deployment.data_directory = disk_path / "contents"
    deployment.start_cluster(1)
    path = deployment.start_mount("a") / "scratch"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"x" * 100)
    os.ftruncate(descriptor, 1 << 45)
    if "--control" not in sys.argv:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    path.unlink()
    os.fstat(descriptor)  # The mount notices the removal.
    results = [capture_result(os.pwrite, descriptor, b"y", 0), capture_result(os.ftruncate, descriptor, 10)]
    check_condition(results == [1, None], f"the write and the truncation gave {results}")


run_reproduction(run_scenario)
