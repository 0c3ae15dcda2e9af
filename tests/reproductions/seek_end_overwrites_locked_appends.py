"""lseek(SEEK_END) returns an old size under a lock, so a locked append overwrites another mount's fsynced records.

Steps: two processes on each of two mounts repeat: lock byte 0 with F_SETLKW, lseek(SEEK_END), write a record of 10
bytes, fsync, unlock. Two more on each mount repeat: lock a status byte of their own in the file's header, overwrite
it, unlock.
Expected: the file has every record, as in a local directory.
--control: the status bytes are neither locked nor written.
"""
import errno
import fcntl
import os
import sys
import time

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 12


def append_records(path, index, deadline):
    descriptor = os.open(path, os.O_RDWR)
    records = []
    while time.monotonic() < deadline:
        record = b"%d %07d" % (index, len(records))
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1)
        os.lseek(descriptor, 0, os.SEEK_END)
        if os.write(descriptor, record + b"\n") != 10:
            raise OSError(errno.EIO, "short write")
        os.fsync(descriptor)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1)
        records.append(record)
        time.sleep(0.001)
    os.close(descriptor)
    return records


def write_status(path, index, deadline):
    descriptor = os.open(path, os.O_RDWR)
    while time.monotonic() < deadline and not IS_CONTROL:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1 + index)
        os.pwrite(descriptor, b"s", 1 + index)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 1 + index)
    os.close(descriptor)
    return []


def count_lost_records(directories, duration_s):
    (directories[0] / "journal").write_bytes(b"header...\n")
    deadline = time.monotonic() + duration_s
    waiters = [start_process(function, directory / "journal", index, deadline)
               for index, directory in enumerate(directories * 2) for function in (append_records, write_status)]
    records = {record for wait in waiters for record in wait()}
    return len(records - set((directories[0] / "journal").read_bytes().split(b"\n"))), len(records)


def compare_records(deployment):
    deployment.start_cluster()
    expected = count_lost_records([deployment.root] * 2, 3)
    actual = count_lost_records([deployment.start_mount("a"), deployment.start_mount("b")], DURATION_S)
    check_condition(actual[0] == 0, "{} of {} fsynced records are lost (local: {} of {})".format(*actual, *expected))


run_reproduction(compare_records)
