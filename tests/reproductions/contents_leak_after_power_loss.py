"""After a power loss of the data directory, the contents of removed files stay, and no mount deletes them.

Steps: put the data directory on ext4 on a loop device. Write and sync 200 files, remove them, and wait until the mount
has deleted their contents. Shut the file system down without a flush of its journal (FS_IOC_SHUTDOWN), kill the mount,
mount both again, and wait for 5 retentions.
Expected: the buckets are empty, and `scrub --data-directory` exits with 0.
--control calls syncfs before the shutdown.
"""
import fcntl
import os
import signal
import struct
import subprocess
import sys
import time

from harness import LIBC, check_condition, run_reproduction, wait_until

FS_IOC_SHUTDOWN = 0x8004587D
NO_LOG_FLUSH = 2
FILE_COUNT = 200


def run_steps(deployment):
    image_path, disk_path = deployment.root / "image", deployment.root / "disk"
    disk_path.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image_path, "64M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image_path, disk_path], check=True)
    deployment.data_directory = disk_path / "contents"

    def count_content_files():
        return len(list(deployment.data_directory.glob("[0-9]*/*")))

    deployment.start_cluster(content_retention_ms=2000)
    mount_path = deployment.start_mount("a")
    disk_descriptor = os.open(disk_path, os.O_RDONLY)
    for index in range(FILE_COUNT):
        (mount_path / str(index)).write_bytes(b"x" * 65536)
    LIBC.syncfs(disk_descriptor)
    for index in range(FILE_COUNT):
        (mount_path / str(index)).unlink()
    assert wait_until(lambda: count_content_files() == 0, 30)
    time.sleep(0.3)
    if "--control" in sys.argv:
        LIBC.syncfs(disk_descriptor)
    fcntl.ioctl(disk_descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(disk_descriptor)
    deployment.stop_mount("a", signal.SIGKILL)
    assert wait_until(lambda: subprocess.run(["umount", disk_path]).returncode == 0, 10)
    subprocess.run(["mount", "-o", "loop", image_path, disk_path], check=True)
    deployment.start_mount("b")
    wait_until(lambda: count_content_files() == 0, 60)
    check_condition(count_content_files() == 0, f"the contents of {count_content_files()} removed files remain")
    result = deployment.run_cli("scrub", "-q", "--data-directory", deployment.data_directory, check=False)
    check_condition(result.returncode == 0, f"scrub exited with {result.returncode} and "
                                            f"{result.stdout.count('unknown_contents')} unknown_contents")


run_reproduction(run_steps)
