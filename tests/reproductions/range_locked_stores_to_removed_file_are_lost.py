"""Mapped stores of several mounts to one page of a removed file erase each other, although each locks its range.

Steps: one process on each of four mounts maps a file of 400 bytes, which is then removed. Each repeatedly locks its
own 100 bytes with fcntl, checks that they have its previous value, stores the next one, calls msync and unlocks.
Expected: each process finds its own previous value, in each of 2,000 rounds.
With --control, the file is not removed.
"""
import fcntl
import mmap
import multiprocessing
import os
import sys

from harness import check_condition, run_reproduction, start_process

MOUNT_COUNT = 4
RECORD_BYTES = 100
ROUND_COUNT = 2000


def run_writer(path, index, barrier):
    """Returns the count of rounds after which the record lacked its synced value."""
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, MOUNT_COUNT * RECORD_BYTES)
    barrier.wait()
    if index == 0 and "--control" not in sys.argv:
        path.unlink()
    offset = index * RECORD_BYTES
    expected = bytes(RECORD_BYTES)
    loss_count = 0
    for round_index in range(ROUND_COUNT):
        barrier.wait()
        fcntl.lockf(descriptor, fcntl.LOCK_EX, RECORD_BYTES, offset)
        loss_count += os.pread(descriptor, RECORD_BYTES, offset) != expected
        expected = bytes([round_index % 255 + 1]) * RECORD_BYTES
        mapping[offset:offset + RECORD_BYTES] = expected
        barrier.wait()
        mapping.flush()
        fcntl.lockf(descriptor, fcntl.LOCK_UN, RECORD_BYTES, offset)
    return loss_count


def run_scenario(deployment):
    deployment.start_cluster(1)
    paths = [deployment.start_mount(f"mount-{index}") / "table" for index in range(MOUNT_COUNT)]
    paths[0].write_bytes(bytes(MOUNT_COUNT * RECORD_BYTES))
    barrier = multiprocessing.Barrier(MOUNT_COUNT)
    waiters = [start_process(run_writer, path, index, barrier) for index, path in enumerate(paths)]
    loss_counts = [wait() for wait in waiters]
    check_condition(not any(loss_counts), f"the writers lost {loss_counts} synced stores in {ROUND_COUNT} rounds")


run_reproduction(run_scenario)
