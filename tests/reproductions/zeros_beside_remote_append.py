"""A reader gets zero bytes that nobody wrote while another mount appends.

Steps: B appends records of "x" bytes. On A, one process calls fstat in a loop, and two read the last 8 bytes, by the
size from statx with AT_STATX_DONT_SYNC, on O_RDONLY descriptors. The file is also open with O_RDWR on A, where nobody
writes.
Expected: every byte read is "x". With --control, there is no O_RDWR descriptor.
"""
import ctypes
import os
import sys
import time

from harness import LIBC, check_condition, run_reproduction, start_process

DURATION_S = 20
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200


def append_records(path, deadline):
    record_count = 0
    while time.monotonic() < deadline:
        with open(path, "ab", buffering=0) as file:
            file.write(b"x" * 37)
        record_count += 1
        time.sleep(0.005)
    return record_count


def poll_size(path, deadline):
    descriptor = os.open(path, os.O_RDONLY)
    while time.monotonic() < deadline:
        os.fstat(descriptor)


def get_cached_size(descriptor):
    status = ctypes.create_string_buffer(256)
    LIBC.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, status)
    return int.from_bytes(status[40:48], sys.byteorder)


def follow_file(path, deadline):
    """Returns the number of pread calls that returned a zero byte."""
    descriptor = os.open(path, os.O_RDONLY)
    zero_read_count = 0
    while time.monotonic() < deadline:
        zero_read_count += 0 in os.pread(descriptor, 8, get_cached_size(descriptor) - 8)
    return zero_read_count


def read_beside_appends(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "log", deployment.start_mount("b") / "log"
    path_b.write_bytes(b"x" * 37)
    if "--control" not in sys.argv:
        os.open(path_a, os.O_RDWR)
    deadline = time.monotonic() + DURATION_S
    wait_for_appender = start_process(append_records, path_b, deadline)
    start_process(poll_size, path_a, deadline)
    waiters = [start_process(follow_file, path_a, deadline) for _ in range(2)]
    zero_read_count = sum(wait() for wait in waiters)
    check_condition(zero_read_count == 0, f"{zero_read_count} reads returned zeros in {wait_for_appender()} appends")


run_reproduction(read_beside_appends)
