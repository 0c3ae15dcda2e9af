"""A write to a regular file fails with EAGAIN while other threads of its process allocate and free memory.

Steps: on one mount, a thread adds records that have zero bytes to a file with pwrite. A second thread keeps setting a
flag in the last record through a shared mapping. Two more threads map and unmap anonymous memory, as malloc does.
It runs until the first error, for at most 20 s.
Expected: each write succeeds. --control omits the last two threads.
"""
import ctypes
import mmap
import os
import sys
import threading
import time

from harness import LIBC, capture_result, check_condition, run_reproduction, start_process

RECORD = b"\1abc\0\0\0\0" * 40
LIBC.mmap.restype = ctypes.c_void_p


def map_memory(byte_count, flags, descriptor):  # ctypes releases the interpreter's lock.
    return LIBC.mmap(None, ctypes.c_size_t(byte_count), mmap.PROT_READ | mmap.PROT_WRITE, flags, descriptor,
                     ctypes.c_long(0))


def allocate_repeatedly():
    while True:
        address = map_memory(64 << 20, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE, -1)
        LIBC.munmap(ctypes.c_void_p(address), ctypes.c_size_t(64 << 20))


def add_records(path):
    descriptor = os.open(path, os.O_RDWR)
    address = map_memory(1 << 28, mmap.MAP_SHARED, descriptor)
    record_count = 1

    def set_flags():
        while True:
            ctypes.memset(address + record_count * len(RECORD) - 8, 1, 1)
            LIBC.usleep(100)

    for function in [set_flags] + [allocate_repeatedly] * (0 if "--control" in sys.argv else 2):
        threading.Thread(target=function, daemon=True).start()
    end_time = time.monotonic() + 20
    while True:
        result = capture_result(os.pwrite, descriptor, RECORD, record_count * len(RECORD))
        if result != len(RECORD) or time.monotonic() > end_time:
            return record_count, result
        record_count += 1


def run_steps(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a") / "records"
    path.write_bytes(RECORD)
    write_count, result = start_process(add_records, path)()
    check_condition(result == len(RECORD), f"write {write_count} returned {result}")


run_reproduction(run_steps)
