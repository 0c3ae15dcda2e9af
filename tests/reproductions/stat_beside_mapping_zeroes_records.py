"""A stat, an fchmod or a file lock beside a shared mapping replaces another mount's fsynced bytes with zeros.

Steps: a process on mount A maps a file, and keeps storing a counter in its first 8 bytes. Two writers take turns, on
mounts A and B. Each adds the next record of 64 bytes, and calls fsync. No two processes write the same byte. A further
process on A repeats a call that changes no contents. CASES has the pairs of a way to add a record and such a call.
Expected: every record has its bytes.
--control omits the further process.
"""
import fcntl
import itertools
import mmap
import multiprocessing
import os
import sys
import time

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
RECORD_BYTES = 64
RECORD_COUNT = 64
FILE_COUNT = 1
CASES = (("pwrite", "fstat"), ("append", "fchmod"), ("ftruncate", "flock"))


def make_record(index):
    return bytes([index + 1]) * RECORD_BYTES


def write_records(path, first_index, next_index, write_method):
    descriptor = os.open(path, os.O_WRONLY | (os.O_APPEND if write_method == "append" else 0))
    for index in range(first_index, RECORD_COUNT, 2):
        while next_index.value != index:
            time.sleep(0.0003)
        if write_method == "ftruncate":
            os.ftruncate(descriptor, (index + 1) * RECORD_BYTES)
        assert os.pwrite(descriptor, make_record(index), index * RECORD_BYTES) == RECORD_BYTES
        os.fsync(descriptor)
        next_index.value = index + 1
    os.close(descriptor)


def store_counter(path, next_index):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), RECORD_BYTES) as mapping:
        next_index.value = 1
        for counter in itertools.count():
            mapping[:8] = counter.to_bytes(8, "little")
            if next_index.value == RECORD_COUNT:
                break
            if counter % 200 == 0:
                time.sleep(0.0002)
        mapping.flush()


def repeat_call(path, next_index, call_name):
    descriptor = os.open(path, os.O_RDONLY)
    while not IS_CONTROL and next_index.value != RECORD_COUNT:
        if call_name == "fstat":
            os.fstat(descriptor)
        elif call_name == "fchmod":
            os.fchmod(descriptor, 0o644)
        else:
            fcntl.flock(descriptor, fcntl.LOCK_SH)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        time.sleep(0.0005)
    os.close(descriptor)


def count_zeroed_records(path_a, path_b, write_method, call_name):
    path_a.write_bytes(make_record(0))
    next_index = multiprocessing.RawValue("i", 0)
    for wait in [start_process(write_records, path_a, 1, next_index, write_method),
                 start_process(write_records, path_b, 2, next_index, write_method),
                 start_process(store_counter, path_a, next_index),
                 start_process(repeat_call, path_a, next_index, call_name)]:
        wait()
    contents = path_b.read_bytes()
    return sum(not any(contents[index * RECORD_BYTES:][:RECORD_BYTES]) for index in range(1, RECORD_COUNT))


def check_records(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for write_method, call_name in CASES:
        names = [f"{write_method}-{index}" for index in range(FILE_COUNT)]
        counts = [count_zeroed_records(mount_a / name, mount_b / name, write_method, call_name) for name in names]
        check_condition(not any(counts), f"{write_method} beside {call_name}: zeroed records in each file: {counts}")


run_reproduction(check_records)
