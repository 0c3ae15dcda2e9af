"""After another mount's truncation, a plain pwrite beside a reader stores zeros instead of its bytes.

Steps: a process on mount A writes 2,000 bytes. Mount B truncates the file to 500 bytes. After that has returned, the
process writes 200 bytes at offset 500 and calls fsync. Two other processes on A keep reading the file through
read-only descriptors. There is no mapping, no append and no fault.
Expected: in every round, mount B then reads the 200 bytes.
--control omits the readers.
"""
import itertools
import multiprocessing
import os
import random
import sys
import time

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 15
TRUNCATED_SIZE = 500
RECORD = b"b" * 200


def repeat_read(path, is_stopped):
    descriptor = os.open(path, os.O_RDONLY)
    while not is_stopped.value:
        os.pread(descriptor, 4096, 0)
        time.sleep(random.uniform(0, 0.0003))
    os.close(descriptor)


def check_writes(deployment):
    deployment.start_cluster()
    path_a, path_b = (deployment.start_mount(name) / "file" for name in "ab")
    path_a.touch()
    is_stopped = multiprocessing.RawValue("b", False)
    waiters = [start_process(repeat_read, path_a, is_stopped) for _ in range(0 if IS_CONTROL else 2)]
    descriptor_a, descriptor_b = os.open(path_a, os.O_WRONLY), os.open(path_b, os.O_WRONLY)
    end_time = time.monotonic() + DURATION_S
    for round_count in itertools.count(1):
        os.pwrite(descriptor_a, b"a" * 2000, 0)
        os.fsync(descriptor_a)
        os.ftruncate(descriptor_b, TRUNCATED_SIZE)
        time.sleep(random.uniform(0, 0.0003))
        assert os.pwrite(descriptor_a, RECORD, TRUNCATED_SIZE) == len(RECORD)
        os.fsync(descriptor_a)
        record = path_b.read_bytes()[TRUNCATED_SIZE:]
        if record != RECORD or time.monotonic() > end_time:
            break
    is_stopped.value = True
    for wait in waiters:
        wait()
    check_condition(record == RECORD,
                    f"round {round_count}: the fsynced record has {len(record)} bytes, {record.count(0)} of them zeros")
    print("content files that have the record:", deployment.count_content_files(RECORD))


run_reproduction(check_writes)
