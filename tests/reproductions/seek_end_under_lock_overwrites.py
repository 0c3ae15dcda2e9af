"""Under an exclusive file lock, lseek(SEEK_END) returns an old size, and the write there destroys another mount's
record.

Steps: processes on mounts A and B each loop: lock, lseek(SEEK_END), write a record, fsync, unlock. (1) Three on each
mount poll with flock(LOCK_EX | LOCK_NB). (2) One on each mount waits in lockf for byte 0, while two more on A lock and
unlock byte 5. No fault is injected.
Expected: the file has every record. --control waits in flock, and leaves out the lockers of byte 5.
"""
import fcntl
import os
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 12
RECORD = b"a record\n"


def poll_flock(descriptor, operation):
    while capture_result(fcntl.flock, descriptor, operation | (0 if IS_CONTROL else fcntl.LOCK_NB)) == "EAGAIN":
        time.sleep(0.001)


def lock_first_byte(descriptor, operation):
    fcntl.lockf(descriptor, operation, 1, 0)


def append_records(path, set_lock, end_time):
    descriptor = os.open(path, os.O_RDWR)
    record_count = 0
    while time.monotonic() < end_time:
        set_lock(descriptor, fcntl.LOCK_EX)
        os.lseek(descriptor, 0, os.SEEK_END)
        assert os.write(descriptor, RECORD) == len(RECORD)
        os.fsync(descriptor)
        set_lock(descriptor, fcntl.LOCK_UN)
        record_count += 1
    os.close(descriptor)
    return record_count


def lock_other_byte(path, end_time):
    descriptor = os.open(path, os.O_RDONLY)
    while time.monotonic() < end_time and not IS_CONTROL:
        fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 5)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 5)


def run_steps(deployment):
    deployment.start_cluster()
    mounts = [deployment.start_mount(name) for name in "ab"]
    for name, set_lock, writer_count, locker_count in (("flock", poll_flock, 3, 0), ("lockf", lock_first_byte, 1, 2)):
        (mounts[0] / name).touch()
        end_time = time.monotonic() + DURATION_S
        lockers = [start_process(lock_other_byte, mounts[0] / name, end_time) for _ in range(locker_count)]
        writers = [start_process(append_records, mount / name, set_lock, end_time) for mount in mounts * writer_count]
        written_count = sum(wait() for wait in writers)
        for wait in lockers:
            wait()
        found_count = (mounts[1] / name).read_bytes().count(RECORD)
        check_condition(found_count == written_count,
                        f"{name}: {written_count} records were fsynced, the file has {found_count}")


run_reproduction(run_steps)
