"""A write that extends a file deadlocks for good with an mmap in another thread, and SIGKILL does not end that.

Steps: on one mount, a thread extends a file 2,000 times with pwrite. Each call rewrites the partial last page, ends
inside the next one, and has zero bytes. Another thread keeps mapping the file for reading, through a descriptor with
O_RDWR | O_APPEND.
Expected: each write returns. --control maps a descriptor without O_APPEND.
"""
import ctypes
import mmap
import multiprocessing
import os
import sys
import threading

from harness import LIBC, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
WRITE_COUNT = 2000
STALL_TIMEOUT_S = 120


def map_repeatedly(path):
    descriptor = os.open(path, os.O_RDWR | (0 if IS_CONTROL else os.O_APPEND))
    LIBC.mmap.restype = ctypes.c_void_p
    length = ctypes.c_size_t(mmap.PAGESIZE)
    while True:  # ctypes releases the interpreter's lock.
        address = LIBC.mmap(None, length, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        LIBC.munmap(ctypes.c_void_p(address), length)


def extend_file(path, write_count):
    descriptor = os.open(path, os.O_RDWR)
    threading.Thread(target=map_repeatedly, args=(path,), daemon=True).start()
    for index in range(WRITE_COUNT):
        os.pwrite(descriptor, bytes(mmap.PAGESIZE + 100), index * mmap.PAGESIZE)
        write_count.value += 1


def run_steps(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a") / "records"
    path.write_bytes(bytes(100))
    write_count = multiprocessing.RawValue("i", 0)
    process = multiprocessing.Process(target=extend_file, args=(path, write_count))
    process.start()
    while (previous_count := write_count.value) < WRITE_COUNT:
        if not wait_until(lambda: write_count.value > previous_count, STALL_TIMEOUT_S):
            break
    process.kill()
    check_condition(write_count.value == WRITE_COUNT, f"{write_count.value} of {WRITE_COUNT} writes returned")


run_reproduction(run_steps)
