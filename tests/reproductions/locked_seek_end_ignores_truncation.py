"""On a mount without CAP_DAC_READ_SEARCH, SEEK_END under a lock misses a truncation, so a record is stored after zeros.

Steps: the mounts lack that capability, as every mount of a user does. In turn, under an exclusive fcntl lock from byte
1 on, mount A truncates a file to 1 byte, and mount B seeks to the end and writes 100 bytes. Two further processes on B
repeatedly take and release a shared lock on byte 0. It runs for 10 s.
Expected: each seek returns 1, and the file never has a zero byte. --control keeps the capability.
"""
import fcntl
import itertools
import multiprocessing
import os
import sys
import time

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv


def lock_header(path, is_done):
    descriptor = os.open(path, os.O_RDONLY)
    while not is_done.is_set():
        fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 0)
        os.pread(descriptor, 1, 0)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 0)


def run_steps(deployment):
    deployment.start_cluster()
    if not IS_CONTROL:
        deployment.start_mount("first")
        deployment.drop_search_capability()
    path_a, path_b = deployment.start_mount("a") / "file", deployment.start_mount("b") / "file"
    path_a.write_bytes(b"h")
    is_done = multiprocessing.Event()
    lockers = [start_process(lock_header, path_b, is_done) for _ in range(2)]
    descriptor_a, descriptor_b = os.open(path_a, os.O_RDWR), os.open(path_b, os.O_RDWR)
    end_time = time.monotonic() + 10
    for round_index in itertools.count():
        fcntl.lockf(descriptor_a, fcntl.LOCK_EX, 0, 1)
        os.ftruncate(descriptor_a, 1)
        fcntl.lockf(descriptor_a, fcntl.LOCK_UN, 0, 1)
        fcntl.lockf(descriptor_b, fcntl.LOCK_EX, 0, 1)
        end_offset = os.lseek(descriptor_b, 0, os.SEEK_END)
        os.write(descriptor_b, b"r" * 100)
        fcntl.lockf(descriptor_b, fcntl.LOCK_UN, 0, 1)
        if end_offset != 1 or time.monotonic() > end_time:
            break
    is_done.set()
    for wait_for_locker in lockers:
        wait_for_locker()
    content = path_a.read_bytes()
    check_condition(content == b"h" + b"r" * 100, f"in round {round_index}, SEEK_END returned {end_offset}; "
                    f"the file has {len(content)} bytes, of which {content.count(0)} are zeros")


run_reproduction(run_steps)
