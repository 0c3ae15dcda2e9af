"""A mount that has read 256 MiB through any O_RDWR descriptor loses mapped stores beside its own writes.

There is one mount, and no fault.
1. A program opens a file of 270 MiB with O_RDWR, as h5py or SQLite do, reads it, and keeps it open.
2. In another, small file, one process sets flags in a header through a shared mapping. A second process writes
   records after the header, and a third reads the file. No byte is written twice.

Expected: the header has all flags, and no call fails. EIO is documented only for a page that another mount has changed.
With --control, step 1 uses O_RDONLY.
"""
import mmap
import os
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

FLAG_COUNT = 1000
RECORD = b"record\n"
RECORD_COUNT = 400
ROUND_COUNT = 100


def store_flags(path):
    descriptor = os.open(path, os.O_RDWR)
    with mmap.mmap(descriptor, FLAG_COUNT) as mapping:
        for index in range(FLAG_COUNT):
            mapping[index] = 1
            time.sleep(0.0001)
        return capture_result(mapping.flush)


def write_records(path):
    descriptor = os.open(path, os.O_WRONLY)
    for index in range(RECORD_COUNT):
        os.pwrite(descriptor, RECORD, FLAG_COUNT + index * len(RECORD))
        time.sleep(0.0001)
    return capture_result(os.close, descriptor)


def read_file(path):
    for _ in range(RECORD_COUNT):
        path.read_bytes()


def run_scenario(deployment):
    deployment.start_cluster()
    mount = deployment.start_mount("a")
    (mount / "large").write_bytes(b"x" * (270 << 20))
    descriptor = os.open(mount / "large", os.O_RDONLY if "--control" in sys.argv else os.O_RDWR)
    while os.read(descriptor, 1 << 20):
        pass

    lost_count = 0
    errors = []
    for index in range(ROUND_COUNT):
        path = mount / f"log-{index}"
        path.write_bytes(bytes(FLAG_COUNT))
        waiters = [start_process(function, path) for function in (store_flags, write_records, read_file)]
        errors += filter(None, [wait() for wait in waiters])
        lost_count += path.read_bytes()[:FLAG_COUNT].count(0)
    check_condition(lost_count == 0, f"{lost_count} of {FLAG_COUNT * ROUND_COUNT} stores are lost")
    check_condition(not errors, f"{len(errors)} calls of msync or close failed: {sorted(set(errors))}")


run_reproduction(run_scenario)
