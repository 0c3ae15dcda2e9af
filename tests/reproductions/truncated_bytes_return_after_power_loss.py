"""After a power loss of the data directory, bytes that were truncated and fsynced away are in the file again.

Steps: put the data directory on ext4 on a loop device. Write two files of 1 MiB and fsync them. Truncate both to 1,000
bytes, and fsync again. Append 4 bytes to "open" and keep it open. Write 4 bytes at offset 900,000 of "closed" and close
it. Shut the file system down without a flush of its journal (FS_IOC_SHUTDOWN), kill the mount, and mount both again.
Expected: no truncated byte can be read. The last writes may be lost, and a read may fail with EIO.
--control calls syncfs before the shutdown.
"""
import fcntl
import os
import signal
import struct
import subprocess
import sys

from harness import LIBC, capture_result, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
FS_IOC_SHUTDOWN = 0x8004587D
NO_LOG_FLUSH = 2


def mount_image(image, directory):
    subprocess.run(["mount", "-o", "loop", image, directory], check=True)


def write_files(directory):
    descriptors = {name: os.open(directory / name, os.O_RDWR | os.O_CREAT) for name in ("open", "closed")}
    for descriptor in descriptors.values():
        os.write(descriptor, b"\xaa" * (1 << 20))
        os.fsync(descriptor)
        os.ftruncate(descriptor, 1000)
        os.fsync(descriptor)
    os.pwrite(descriptors["open"], b"more", 1000)
    os.pwrite(descriptors["closed"], b"more", 900_000)
    os.close(descriptors["closed"])
    return descriptors["open"]


def run_steps(deployment):
    image, disk = deployment.root / "image", deployment.root / "disk"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True, stdout=subprocess.DEVNULL)
    mount_image(image, disk)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster()
    write_files(deployment.start_mount("a"))
    disk_descriptor = os.open(disk, os.O_RDONLY)
    if IS_CONTROL:
        LIBC.syncfs(disk_descriptor)
    fcntl.ioctl(disk_descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(disk_descriptor)
    deployment.stop_mount("a", signal.SIGKILL)
    assert wait_until(lambda: subprocess.run(["umount", disk]).returncode == 0, 10)
    mount_image(image, disk)
    mount = deployment.start_mount("b")
    for name in ("open", "closed"):
        content = capture_result((mount / name).read_bytes)
        truncated_count = content[1000:].count(0xAA) if isinstance(content, bytes) else 0
        check_condition(truncated_count == 0, f"{name}: st_size={os.stat(mount / name).st_size}, "
                                              f"and {truncated_count} truncated bytes are readable")


run_reproduction(run_steps)
