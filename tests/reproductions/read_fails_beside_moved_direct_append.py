"""Reads fail with EIO and appends stall for 0.5 s, if their mount appends with O_APPEND and another one truncates.

Steps: as with logrotate's copytruncate, a process on mount B appends with O_WRONLY | O_APPEND, and mount A truncates
the file to 0 about 60 times a second. Two processes on B read the file, for at most 30 s.
Expected: no read fails. --control truncates on mount B.
"""
import multiprocessing
import os
import random
import sys

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 30


def append_records(path, is_done):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not is_done.wait(random.random() * 0.001):
        os.write(descriptor, b"x" * random.randrange(1, 600))


def truncate_repeatedly(path, is_done):
    while not is_done.wait(random.random() * 0.03):
        os.truncate(path, 0)


def find_read_error(path, is_done):
    descriptor = os.open(path, os.O_RDONLY)
    while not is_done.wait(random.random() * 0.001):
        result = capture_result(os.pread, descriptor, 1 << 20, 0)
        if isinstance(result, str):
            is_done.set()
            return result
    return None


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_b / "log").touch()
    is_done = multiprocessing.Event()
    waiters = [start_process(append_records, mount_b / "log", is_done),
               start_process(truncate_repeatedly, (mount_b if IS_CONTROL else mount_a) / "log", is_done),
               *(start_process(find_read_error, mount_b / "log", is_done) for _ in range(2))]
    is_done.wait(DURATION_S)
    is_done.set()
    errors = [result for result in (wait() for wait in waiters) if result]
    check_condition(not errors, f"errors of reads: {errors}")


run_reproduction(run_steps)
