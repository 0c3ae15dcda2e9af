"""An OFD lock outlives the close of its only descriptor, because the next open of the file takes it over.

Steps: 16 processes have a file each. Each repeats on mount A: open, lock byte 100 with F_OFD_SETLKW, close; open again
and lock byte 1. It then asks for a write lock on byte 100 through mount B with F_OFD_SETLK, and again 3 s later if that
failed. No fault is injected.
Expected: byte 100 can be locked, because its descriptor is closed.
--control: byte 100 is unlocked with F_UNLCK before the close.
"""
import fcntl
import os
import struct
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
PROCESS_COUNT = 16
DURATION_S = 20


def set_lock(descriptor, command, lock_type, offset):
    fcntl.fcntl(descriptor, command, struct.pack("hhqqi", lock_type, 0, offset, 1, 0))
    return "ok"


def count_retained_locks(path_a, path_b):
    """Returns the number of rounds, and the number of locks that remained 3 s after their close."""
    path_a.write_bytes(b"x" * 4096)
    probe = os.open(path_b, os.O_RDWR)
    round_count = retained_count = 0
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        descriptor = os.open(path_a, os.O_RDWR)
        set_lock(descriptor, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK, 100)
        if IS_CONTROL:
            set_lock(descriptor, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 100)
        os.close(descriptor)
        descriptor = os.open(path_a, os.O_RDWR)
        set_lock(descriptor, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK, 1)
        if capture_result(set_lock, probe, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 100) == "EAGAIN":
            time.sleep(3)
            retained_count += capture_result(set_lock, probe, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 100) == "EAGAIN"
        set_lock(probe, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 100)
        os.close(descriptor)
        round_count += 1
    return round_count, retained_count


def reopen_locked_files(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    waiters = [start_process(count_retained_locks, mount_a / str(index), mount_b / str(index))
               for index in range(PROCESS_COUNT)]
    round_count, retained_count = map(sum, zip(*[wait() for wait in waiters]))
    check_condition(retained_count == 0,
                    f"{retained_count} of {round_count} OFD locks were still held 3 s after their close")


run_reproduction(reopen_locked_files)
