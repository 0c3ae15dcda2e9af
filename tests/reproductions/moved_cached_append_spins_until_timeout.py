"""An append through the page cache takes the mount's whole timeout, beside a mapping and a truncation elsewhere.

Steps: mount B has a timeout of 8 s. One process on it appends, with O_APPEND set by fcntl, and one keeps storing into
the file's header through a mapping. For at most 60 s, mount A truncates the file to that header 20 times a second.
Expected: no append takes 7 s. --control truncates on mount B.
"""
import ctypes
import fcntl
import mmap
import multiprocessing
import os
import random
import sys
import time

from harness import LIBC, check_condition, measure_duration_s, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 60
HEADER_BYTES = 200
MAX_APPEND_DURATION_S = 7


def store_repeatedly(path, is_done):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), HEADER_BYTES)
    source = os.open("/dev/urandom", os.O_RDONLY)
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
    while not is_done.wait(random.random() * 0.002):
        LIBC.read(source, address, 1)  # A failed page fault gives EFAULT here, and not SIGBUS.


def truncate_repeatedly(path, is_done):
    while not is_done.wait(random.random() * 0.1):
        os.truncate(path, HEADER_BYTES)


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "log", deployment.start_mount("b", timeout_ms=8000) / "log"
    path_a.write_bytes(b"h" * HEADER_BYTES)
    is_done = multiprocessing.Event()
    waiters = [start_process(store_repeatedly, path_b, is_done),
               start_process(truncate_repeatedly, path_b if IS_CONTROL else path_a, is_done)]
    descriptor = os.open(path_b, os.O_RDWR)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    deadline = time.monotonic() + DURATION_S
    max_duration_s = 0
    while max_duration_s < MAX_APPEND_DURATION_S and time.monotonic() < deadline:
        max_duration_s = max(max_duration_s, measure_duration_s(os.write, descriptor, b"b" * random.choice([40, 400])))
        time.sleep(random.random() * 0.002)
    is_done.set()
    for wait in waiters:
        wait()
    check_condition(max_duration_s < MAX_APPEND_DURATION_S, f"the longest append took {max_duration_s:.1f} s")


run_reproduction(run_steps)
