"""Appends under a whole-file F_SETLK lock overwrite each other, while other processes merely fail to get the lock.

Steps: six processes on each of two mounts repeat: open with O_RDWR; F_SETLK of the whole file; if that fails, close and
start again; lseek(SEEK_END), write a record of 10 bytes, fsync, close. Only the holder of the lock reads or writes.
The run ends at the first wrong offset.
Expected: the file has every record, as in a local directory.
--control: the holder calls pwrite at the size from fstat, in place of lseek and write.
"""
import fcntl
import multiprocessing
import os
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
PROCESS_COUNT = 12
DURATION_S = 95


def append_records(path, index, deadline, holder_count, overlap_count, size):
    records = []
    while time.monotonic() < deadline.value:
        descriptor = os.open(path, os.O_RDWR)
        if capture_result(fcntl.lockf, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) is None:
            holder_count.value += 1
            record = b"%02d %06d" % (index, len(records))
            if IS_CONTROL:
                os.pwrite(descriptor, record + b"\n", os.fstat(descriptor).st_size)
            else:
                if os.lseek(descriptor, 0, os.SEEK_END) != size.value:
                    deadline.value = 0
                os.write(descriptor, record + b"\n")
            os.fsync(descriptor)
            size.value += 10
            records.append(record)
            overlap_count.value += holder_count.value != 1
            holder_count.value -= 1
        os.close(descriptor)
    return records


def count_lost_records(directories, duration_s):
    (directories[0] / "journal").touch()
    deadline = multiprocessing.RawValue("d", time.monotonic() + duration_s)
    holder_count, overlap_count, size = (multiprocessing.RawValue("i", 0) for _ in range(3))
    waiters = [start_process(append_records, directories[index % 2] / "journal", index, deadline, holder_count,
                             overlap_count, size) for index in range(PROCESS_COUNT)]
    records = {record for wait in waiters for record in wait()}
    lost_records = records - set((directories[0] / "journal").read_bytes().split(b"\n"))
    return len(lost_records), len(records), overlap_count.value


def compare_records(deployment):
    deployment.start_cluster()
    expected = count_lost_records([deployment.root] * 2, 1)
    actual = count_lost_records([deployment.start_mount("a"), deployment.start_mount("b")], DURATION_S)
    check_condition(actual[0] == 0, "{} of {} fsynced records are lost, with {} overlapping holders (local: {} of {})"
                    .format(*actual, *expected))


run_reproduction(compare_records)
