"""If an appender's process has any io_uring, a reader that follows the log gets bytes that the file never has there.

Steps: on each of two mounts, a process creates an io_uring that it never uses, opens a log as fopen's "a+" does, and
appends 300 records with write. Another process on each mount follows the log with read, as `tail -f` does.
Expected: what each reader has read is a prefix of the final file. --control creates no ring.
"""
import ctypes
import mmap
import multiprocessing
import os
import sys
import time

from harness import LIBC, check_condition, run_reproduction, start_process

SYS_IO_URING_SETUP = 425
RECORD_COUNT = 300


def append_records(path, letter):
    if "--control" not in sys.argv:
        ring = mmap.mmap(LIBC.syscall(SYS_IO_URING_SETUP, 4, ctypes.create_string_buffer(120)), 256)
        assert not ring.closed
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
    for index in range(RECORD_COUNT):
        os.write(descriptor, b"%s %061d\n" % (letter, index))  # 64 bytes, so none crosses a page boundary.
        time.sleep(0.005)
    os.close(descriptor)


def follow_log(path, is_done):
    descriptor = os.open(path, os.O_RDONLY)
    content = b""
    while not is_done.is_set():
        content += os.read(descriptor, 65536)
    return content


def run_steps(deployment):
    deployment.start_cluster()
    paths = [deployment.start_mount(name) / "log" for name in "ab"]
    paths[0].touch()
    is_done = multiprocessing.Event()
    readers = [start_process(follow_log, path, is_done) for path in paths]
    for wait_for_appender in [start_process(append_records, *pair) for pair in zip(paths, (b"a", b"b"))]:
        wait_for_appender()
    is_done.set()
    expected_lines = paths[0].read_bytes().splitlines()
    for wait_for_reader in readers:
        lines = wait_for_reader().splitlines()
        mismatch_count = sum(line != expected for line, expected in zip(lines, expected_lines))
        check_condition(mismatch_count == 0, f"{mismatch_count} of {len(lines)} records read differ from the file's, "
                        f"and {len(lines) - len(set(lines))} are duplicates")


run_reproduction(run_steps)
