"""A read returns zeros that nobody wrote, if its own mount appends to a file that another mount truncates.

Steps: as with logrotate's copytruncate, a process on mount B appends the byte "x" with O_APPEND, and mount A truncates
the file to 0 about 60 times a second. Four processes on B read the file, for at most 8 s. Both mounts are run by root.
Expected: no read returns a zero byte. --control truncates on mount B.
"""
import multiprocessing
import os
import random
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 8


def append_records(path, is_done):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not is_done.is_set():
        os.write(descriptor, b"x" * random.randrange(1, 600))


def truncate_repeatedly(path, is_done):
    while not is_done.wait(random.random() * 0.03):
        os.truncate(path, 0)


def find_zeros(path, is_done):
    """Returns a description of the first read with a zero byte, or None."""
    descriptor = os.open(path, os.O_RDONLY)
    while not is_done.is_set():
        content = capture_result(os.pread, descriptor, 1 << 20, 0)  # limits.md permits EIO.
        if isinstance(content, bytes) and 0 in content:
            is_done.set()
            return f"{content.count(0)} zeros from offset {content.index(0)} in a read of {len(content)} bytes"
        time.sleep(random.random() * 0.001)
    return None


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_b / "log").touch()
    is_done = multiprocessing.Event()
    writers = [start_process(append_records, mount_b / "log", is_done),
               start_process(truncate_repeatedly, (mount_b if IS_CONTROL else mount_a) / "log", is_done)]
    readers = [start_process(find_zeros, mount_b / "log", is_done) for _ in range(4)]
    start_time = time.monotonic()
    is_done.wait(DURATION_S)
    is_done.set()
    results = [result for result in (wait() for wait in readers + writers) if result]
    check_condition(not results, f"reads with zeros after {time.monotonic() - start_time:.0f} s: {results}")


run_reproduction(run_steps)
