"""An fallocate beside a shared mapping replaces another mount's fsynced bytes with zeros.

Steps: a process on mount A maps a file, and keeps storing a counter in its first 8 bytes. Two writers take turns, on
mounts A and B. Each allocates the next record of 64 bytes with posix_fallocate, writes it with pwrite, and calls fsync.
No two processes write the same byte. All close the file, and it is then read.
Expected: every record has its bytes.
--control: the writers do not call posix_fallocate.
"""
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
FILE_COUNT = 8


def make_record(index):
    return bytes([index + 1]) * RECORD_BYTES


def write_records(path, first_index, next_index):
    descriptor = os.open(path, os.O_WRONLY)
    for index in range(first_index, RECORD_COUNT, 2):
        while next_index.value != index:
            time.sleep(0.0003)
        if not IS_CONTROL:
            os.posix_fallocate(descriptor, index * RECORD_BYTES, RECORD_BYTES)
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


def check_records(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    lost_counts = []
    for name in map(str, range(FILE_COUNT)):
        (mount_a / name).write_bytes(make_record(0))
        next_index = multiprocessing.RawValue("i", 0)
        for wait in [start_process(write_records, mount_a / name, 1, next_index),
                     start_process(write_records, mount_b / name, 2, next_index),
                     start_process(store_counter, mount_a / name, next_index)]:
            wait()
        contents = (mount_b / name).read_bytes()
        records = [contents[index * RECORD_BYTES:][:RECORD_BYTES] for index in range(RECORD_COUNT)]
        lost_indexes = [index for index in range(1, RECORD_COUNT) if records[index] != make_record(index)]
        print(f"file {name}: wrong records {lost_indexes}, of which",
              sum(not any(records[index]) for index in lost_indexes), "are zeros")
        lost_counts.append(len(lost_indexes))
    check_condition(not any(lost_counts), f"fsynced records lost in each file: {lost_counts}")


run_reproduction(check_records)
