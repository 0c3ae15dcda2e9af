"""After a power loss of the data directory, an append without fsync makes the fsynced bytes of its file unreadable.

Steps: put the data directory on ext4 on a loop device. Write a record to a log and fsync it. Append another without
fsync. Commit a row to an SQLite database, and leave another transaction open. After 1.5 s, shut the file system down
without a flush of its journal (FS_IOC_SHUTDOWN), kill the mount, and mount both again. Do the same directly on that
ext4 file system.
Expected: the fsynced record and the committed row can be read. The later writes may be lost. --control calls
syncfs before the shutdown.
"""
import fcntl
import os
import signal
import sqlite3
import struct
import subprocess
import sys
import time
from harness import LIBC, capture_result, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
FS_IOC_SHUTDOWN = 0x8004587D
NO_LOG_FLUSH = 2
RECORD = b"an fsynced record\n"


def mount_image(image, directory):
    subprocess.run(["mount", "-o", "loop", image, directory], check=True)


def write_durably(directory):
    descriptor = os.open(directory / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, RECORD)
    os.fsync(descriptor)
    connection = sqlite3.connect(directory / "database", isolation_level=None)
    connection.executescript("CREATE TABLE samples(value); INSERT INTO samples VALUES ('committed');")
    return descriptor, connection


def run_writer(directories):
    files = [write_durably(directory) for directory in directories]
    for descriptor, connection in files:
        os.write(descriptor, b"a later record\n")
        connection.executescript("BEGIN; INSERT INTO samples VALUES ('uncommitted');")
    time.sleep(60)


def read_rows(path):
    try:
        return sqlite3.connect(path, timeout=20).execute("SELECT value FROM samples").fetchall()
    except sqlite3.Error as error:
        return str(error)


def append_record(path):
    with open(path, "ab", buffering=0) as file:
        return file.write(b"the next record\n")


def run_steps(deployment):
    image, disk = deployment.root / "image", deployment.root / "disk"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True, stdout=subprocess.DEVNULL)
    mount_image(image, disk)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster()
    mount = deployment.start_mount("a")
    if (writer_pid := os.fork()) == 0:
        try:
            run_writer([disk, mount])
        finally:
            os._exit(1)
    assert wait_until(lambda: os.stat(mount / "log").st_size > len(RECORD) if (mount / "log").exists() else False, 20)
    time.sleep(1.5)
    disk_descriptor = os.open(disk, os.O_RDONLY)
    if IS_CONTROL:
        LIBC.syncfs(disk_descriptor)
    fcntl.ioctl(disk_descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(disk_descriptor)
    deployment.stop_mount("a", signal.SIGKILL)
    os.kill(writer_pid, signal.SIGKILL)
    os.waitpid(writer_pid, 0)
    assert wait_until(lambda: subprocess.run(["umount", disk]).returncode == 0, 10)
    mount_image(image, disk)
    time.sleep(11)  # The file locks of the dead mount end.
    for name, directory in {"ext4": disk, "mount": deployment.start_mount("b")}.items():
        content = capture_result(os.read, os.open(directory / "log", os.O_RDONLY), len(RECORD))
        append_result = capture_result(append_record, directory / "log")
        check_condition(content == RECORD, f"{name}: reading the fsynced record gives {content}, "
                                           f"and an append gives {append_result}")
        rows = read_rows(directory / "database")
        check_condition(rows == [("committed",)], f"{name}: the database gives {rows}")


run_reproduction(run_steps)
