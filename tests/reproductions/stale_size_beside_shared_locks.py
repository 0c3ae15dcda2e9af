"""Readers under a shared lock get a short read or an old SEEK_END, if several of them use one mount.

Steps: a writer on mount B repeats: flock(LOCK_EX), add 100 bytes, unlock. Four processes on mount A repeat:
flock(LOCK_SH), pread of the whole file (or lseek(SEEK_END)), unlock. Their descriptors are O_RDONLY, and each also has
the file open with O_RDWR. Nobody writes on A.
Expected: each reader sees the size that the last holder of the exclusive lock left.
--control: there is one reader.
"""
import fcntl
import multiprocessing
import os
import sys
import time

from harness import check_condition, run_reproduction, start_process

READER_COUNT = 1 if "--control" in sys.argv else 4
DURATION_S = 8


def count_stale_sizes(name, mount_a, mount_b, read_size):
    (mount_b / name).touch()
    size = multiprocessing.RawValue("i", 0)
    deadline = time.monotonic() + DURATION_S

    def extend_file():
        descriptor = os.open(mount_b / name, os.O_WRONLY)
        while time.monotonic() < deadline:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            size.value += os.pwrite(descriptor, b"x" * 100, size.value)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            time.sleep(0.002)
        return []

    def read_sizes():
        os.open(mount_a / name, os.O_RDWR)
        descriptor = os.open(mount_a / name, os.O_RDONLY)
        matches = []
        while time.monotonic() < deadline:
            fcntl.flock(descriptor, fcntl.LOCK_SH)
            matches.append(read_size(descriptor) == size.value)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        return matches

    waiters = [start_process(function) for function in [extend_file] + [read_sizes] * READER_COUNT]
    matches = [match for wait in waiters for match in wait()]
    check_condition(all(matches),
                    f"{name}: {matches.count(False)} of {len(matches)} calls under the lock had an old size")


def read_under_shared_locks(deployment):
    deployment.start_cluster()
    mounts = deployment.start_mount("a"), deployment.start_mount("b")
    count_stale_sizes("pread", *mounts, lambda descriptor: len(os.pread(descriptor, 1 << 20, 0)))
    count_stale_sizes("SEEK_END", *mounts, lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END))


run_reproduction(read_under_shared_locks)
