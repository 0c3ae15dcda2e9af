"""After a truncation, the writeback of another mount's mapping replaces synced appends with zeros.

Steps: a file has a header of 200 bytes. On mount B, one process appends with O_APPEND, one calls fstat, and one keeps
storing into the first byte through a mapping, and starts its writeback. For at most 90 s, mount A truncates the file to
the header, appends 20 records, calls fsync, and reads the file with O_DIRECT.
Expected: the file has A's 20 records, and no zero after the header. --control omits the stores.
"""
import ctypes
import mmap
import multiprocessing
import os
import random
import sys
import time

from harness import LIBC, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 90
HEADER_BYTES = 200
RECORD = b"a" * 100
RECORD_COUNT = 20
SYNC_FILE_RANGE_WRITE = 2


def repeat_call(function, is_done):
    while not is_done.wait(random.random() * 0.002):
        function()


def store_repeatedly(path, is_done):
    descriptor, source = os.open(path, os.O_RDWR), os.open("/dev/urandom", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, HEADER_BYTES)
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
    while not is_done.wait(random.random() * 0.002):
        if not IS_CONTROL:
            LIBC.read(source, address, 1)  # A failed page fault gives EFAULT here, and not SIGBUS.
        LIBC.sync_file_range(descriptor, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE)


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "log", deployment.start_mount("b") / "log"
    path_a.write_bytes(b"h" * HEADER_BYTES)
    appender_a, appender_b = (os.open(path, os.O_WRONLY | os.O_APPEND) for path in (path_a, path_b))
    reader = os.open(path_a, os.O_RDONLY | os.O_DIRECT)
    is_done = multiprocessing.Event()
    waiters = [start_process(repeat_call, lambda: os.write(appender_b, b"b" * 40), is_done),
               start_process(repeat_call, lambda: os.fstat(appender_b), is_done),
               start_process(store_repeatedly, path_b, is_done)]
    deadline = time.monotonic() + DURATION_S
    round_count, content = 0, b""
    while 0 not in content and time.monotonic() < deadline:
        round_count += 1
        os.truncate(path_a, HEADER_BYTES)
        for _ in range(RECORD_COUNT):
            os.write(appender_a, RECORD)
            time.sleep(random.random() * 0.003)
        os.fsync(appender_a)
        time.sleep(random.random() * 0.03)
        content = os.pread(reader, 1 << 20, HEADER_BYTES)
    is_done.set()
    for wait in waiters:
        wait()
    content = path_a.read_bytes()[HEADER_BYTES:]
    check_condition(0 not in content and content.count(RECORD) == RECORD_COUNT,
                    f"after round {round_count} the file has {content.count(0)} zeros, and "
                    f"{content.count(RECORD)} of A's {RECORD_COUNT} records")


run_reproduction(run_steps)
