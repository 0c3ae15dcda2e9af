"""While another mount rewrites a file, an open and a read return zeros that the file never had.

Steps: one process on mount B repeats `open(O_TRUNC)`, one write of the letter x with a random length, and `close`. On
mount A, which nobody writes through, three processes repeat open, read and close. No fault is injected.
Expected: each read returns only the letter x. --control omits O_TRUNC.
"""
import os
import random
import sys
import time

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 20


def rewrite_file(path, end_time):
    while time.monotonic() < end_time:
        descriptor = os.open(path, os.O_WRONLY | (0 if IS_CONTROL else os.O_TRUNC))
        os.write(descriptor, b"x" * random.randrange(1, 20000))
        os.close(descriptor)
        time.sleep(0.005)


def count_zeros(path, end_time):
    zero_counts = []
    while time.monotonic() < end_time:
        zero_counts.append(path.read_bytes().count(0))
    return zero_counts


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = (deployment.start_mount(name) / "file" for name in "ab")
    path_b.write_bytes(b"x")
    end_time = time.monotonic() + DURATION_S
    wait_for_writer = start_process(rewrite_file, path_b, end_time)
    readers = [start_process(count_zeros, path_a, end_time) for _ in range(3)]
    zero_counts = [count for wait in readers for count in wait()]
    wait_for_writer()
    check_condition(not any(zero_counts), f"{sum(map(bool, zero_counts))} of {len(zero_counts)} reads of the whole "
                                          f"file had zeros, up to {max(zero_counts)} bytes")


run_reproduction(run_steps)
