"""A new descriptor reads an early end of the file, and lacks a record that another mount has appended and closed.

Steps: a process on mount A keeps writing a file: (1) it appends lines with O_RDWR, as fopen(path, "a+") does; (2) it
overwrites a header with O_WRONLY. In a loop, append a record of 20,000 bytes on mount B, fsync and close. Then on A,
open the file with O_RDONLY, and read until read returns 0. No fault is injected.
Expected: A reads the whole record. --control runs the writing process on a third mount.
"""
import os
import sys
import time

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 12
WRITER_FLAGS = {"appender": os.O_RDWR | os.O_APPEND, "overwriter": os.O_WRONLY}


def write_lines(path, flags, end_time):
    descriptor = os.open(path, flags)
    while time.monotonic() < end_time:
        os.pwrite(descriptor, b"line\n", 0)  # With O_APPEND, Linux ignores the offset.
    os.close(descriptor)


def read_record(path, offset):
    """Reads from offset until a record has ended or read returns 0."""
    descriptor = os.open(path, os.O_RDONLY)
    os.lseek(descriptor, offset, os.SEEK_SET)
    content = b""
    while b">" not in content and (block := os.read(descriptor, 1 << 20)):
        content += block
    os.close(descriptor)
    return content


def run_steps(deployment):
    deployment.start_cluster()
    mounts = [deployment.start_mount(name) for name in "abc"]
    for name, flags in WRITER_FLAGS.items():
        path_a, path_b, path_c = (mount / name for mount in mounts)
        path_a.write_bytes(b"line\n")
        end_time = time.monotonic() + DURATION_S
        wait_for_writer = start_process(write_lines, path_c if IS_CONTROL else path_a, flags, end_time)
        record_count = missed_count = 0
        while time.monotonic() < end_time:
            descriptor = os.open(path_b, os.O_WRONLY | os.O_APPEND)
            offset = os.fstat(descriptor).st_size
            assert os.write(descriptor, b"<" + b"." * 19_998 + b">") == 20_000
            os.fsync(descriptor)
            os.close(descriptor)
            record_count += 1
            missed_count += b">" not in read_record(path_a, offset)
        wait_for_writer()
        assert path_c.read_bytes().count(b">") == record_count
        check_condition(missed_count == 0, f"{name}: {missed_count} of {record_count} opens lacked the closed record")


run_reproduction(run_steps)
