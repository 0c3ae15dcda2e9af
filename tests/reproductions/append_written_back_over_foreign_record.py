"""The writeback of a mapping copies an append in the page cache over a record that another mount has appended.

Steps: processes on mounts A and B each append 150 records of 8 bytes to one file, and close it. B's process has set
O_APPEND by fcntl, as fdopen(descriptor, "a") does; before Linux 6.6 it opens with O_RDWR | O_APPEND. A further process
on B repeats these calls: fstat, mmap, a store to byte 0, munmap. Up to 10 files are tried.
Expected: each file has all records of both mounts. --control opens with O_WRONLY | O_APPEND on B too.
"""
import fcntl
import itertools
import mmap
import multiprocessing
import os
import random
import sys
import time

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
IS_OLD_KERNEL = tuple(map(int, os.uname().release.split(".")[:2])) < (6, 6)
RECORD_COUNT = 150
RECORD_A, RECORD_B = b"aaaaaaa\n", b"bbbbbbb\n"


def append_records(path, record, flags):
    descriptor = os.open(path, flags)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    for _ in range(RECORD_COUNT):
        assert os.write(descriptor, record) == len(record)
        time.sleep(random.random() * 0.004)
    os.close(descriptor)


def update_header(path, is_done):
    descriptor = os.open(path, os.O_RDWR)
    for digit in itertools.cycle(b"0123456789"):
        if is_done.is_set():
            return
        with mmap.mmap(descriptor, 1) as mapping:  # Python calls fstat first.
            mapping[0] = digit


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    cached_flags = os.O_RDWR | os.O_APPEND if IS_OLD_KERNEL else os.O_WRONLY
    direct_flags = os.O_WRONLY | os.O_APPEND
    for name in map(str, range(10)):
        (mount_a / name).write_bytes(b"-header\n")
        is_done = multiprocessing.Event()
        wait_for_updater = start_process(update_header, mount_b / name, is_done)
        appenders = [start_process(append_records, mount_a / name, RECORD_A, direct_flags),
                     start_process(append_records, mount_b / name, RECORD_B,
                                   direct_flags if IS_CONTROL else cached_flags)]
        for wait_for_appender in appenders:
            wait_for_appender()
        is_done.set()
        wait_for_updater()
        content = (mount_a / name).read_bytes()
        counts = content.count(RECORD_A), content.count(RECORD_B)
        if counts != (RECORD_COUNT, RECORD_COUNT):
            break
    check_condition(counts == (RECORD_COUNT, RECORD_COUNT),
                    f"file {name} has {counts[0]} records of A and {counts[1]} of B; each appended {RECORD_COUNT}")


run_reproduction(run_steps)
