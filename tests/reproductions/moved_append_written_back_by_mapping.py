"""The writeback of a mapping copies an RWF_APPEND record over an earlier, fsynced record.

Steps: a process on mount A maps a file, and keeps storing a counter in its first 8 bytes. Two writers take turns, on
mounts A and B. Each appends a record of 64 bytes by pwritev2 with RWF_APPEND, and calls fsync. A further process on A
repeats fstat.
Expected: no record has the bytes of another one.
--control opens the file with O_APPEND, so that the appends bypass the page cache.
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
MAX_FILE_COUNT = 4


def make_record(index):
    return bytes([index + 1]) * RECORD_BYTES


def append_records(path, first_index, next_index):
    descriptor = os.open(path, os.O_WRONLY | (os.O_APPEND if IS_CONTROL else 0))
    for index in range(first_index, RECORD_COUNT, 2):
        while next_index.value != index:
            time.sleep(0.0003)
        assert os.pwritev(descriptor, [make_record(index)], 0, os.RWF_APPEND) == RECORD_BYTES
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


def repeat_fstat(path, next_index):
    descriptor = os.open(path, os.O_RDONLY)
    while next_index.value != RECORD_COUNT:
        os.fstat(descriptor)
        time.sleep(0.0005)
    os.close(descriptor)


def check_records(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for file_count in range(1, MAX_FILE_COUNT + 1):
        path_a, path_b = mount_a / str(file_count), mount_b / str(file_count)
        path_a.write_bytes(make_record(0))
        next_index = multiprocessing.RawValue("i", 0)
        for wait in [start_process(append_records, path_a, 1, next_index),
                     start_process(append_records, path_b, 2, next_index),
                     start_process(store_counter, path_a, next_index),
                     start_process(repeat_fstat, path_a, next_index)]:
            wait()
        first_bytes = path_b.read_bytes()[::RECORD_BYTES]
        # Zeros are the subject of stat_beside_mapping_zeroes_records.
        replacements = [f"record {index} has the bytes of record {value - 1}"
                        for index, value in enumerate(first_bytes) if index != 0 and value not in (0, index + 1)]
        if replacements:
            break
    check_condition(not replacements, f"after {file_count} files: {', '.join(replacements) or 'no replaced record'}")


run_reproduction(check_records)
