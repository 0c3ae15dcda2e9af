"""A stat on another mount during a slow fallocate that fails with ENOSPC leaves the file unreadable and unwritable.

Steps: put the data directory on a small ext4 file system. strace delays the return of mount A's fallocate calls by 3 s,
as a busy disk or a very large allocation does. Write a record on A, fsync it, and allocate more space than exists.
Meanwhile call stat on B.
Expected: fallocate fails, the record stays readable, and an append succeeds. --control omits
the stat.
"""
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from harness import capture_result, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
RECORD = b"an fsynced record\n"


def delay_allocations(pid):
    subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fallocate", "-e",
                      "inject=fallocate:delay_exit=3s", "-p", str(pid)])
    assert wait_until(lambda: all("TracerPid:\t0" not in path.read_text()
                                  for path in Path(f"/proc/{pid}/task").glob("*/status")), 10)


def append_record(path):
    with open(path, "ab", buffering=0) as file:
        return file.write(RECORD)


def run_steps(deployment):
    image, disk = deployment.root / "image", deployment.root / "disk"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    delay_allocations(deployment.mount_processes["a"].pid)
    descriptor = os.open(mount_a / "file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, RECORD)
    os.fsync(descriptor)
    future = ThreadPoolExecutor().submit(capture_result, os.posix_fallocate, descriptor, 0, 1 << 30)
    time.sleep(0.7)
    if not IS_CONTROL:
        os.stat(mount_b / "file")
    assert future.result() == "ENOSPC"
    os.close(descriptor)
    time.sleep(3)
    for path in (mount_a / "file", mount_b / "file"):
        size = os.stat(path).st_size
        content = capture_result(os.read, os.open(path, os.O_RDONLY), len(RECORD))
        check_condition(content == RECORD, f"{path.parent.name}: st_size={size}, a read gives {content}, "
                                           f"and an append gives {capture_result(append_record, path)}")


run_reproduction(run_steps)
