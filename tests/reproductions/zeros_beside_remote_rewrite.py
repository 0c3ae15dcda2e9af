"""While another mount rewrites a file, an open and a read return zeros that the file never had.

Steps: one process on mount B repeats `open(O_TRUNC)`, one write of the letter x with a random length, and `close`. On
mount A, which nobody writes through, three processes repeat open, read and close. The same runs for a
second file, which mount A also has open with O_RDWR. No fault is injected.
Expected: each read returns only the letter x. --control omits O_TRUNC.
"""
import os
import random
import sys
import time

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 15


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
    mount_a, mount_b = (deployment.start_mount(name) for name in "ab")
    names = ("plain", "mappable")
    for name in names:
        (mount_b / name).write_bytes(b"x")
    os.open(mount_a / "mappable", os.O_RDWR)
    end_time = time.monotonic() + DURATION_S
    writers = [start_process(rewrite_file, mount_b / name, end_time) for name in names]
    readers = {name: [start_process(count_zeros, mount_a / name, end_time) for _ in range(3)] for name in names}
    for name in names:
        zero_counts = [count for wait in readers[name] for count in wait()]
        check_condition(not any(zero_counts), f"{name}: {sum(map(bool, zero_counts))} of {len(zero_counts)} reads of "
                                              f"the whole file had zeros, up to {max(zero_counts)} bytes")
    for wait in writers:
        wait()


run_reproduction(run_steps)
