"""A pause of 2 s makes a mount drop a write under a valid byte-range lock. The write and the unlock succeed.

Steps: each of 8 files has two counters, with a byte-range lock each. A process on mount A increments the first, and one
on mount B the second, by lockf, pread, pwrite and unlock. Pause A five times for 2 s, which is far less than the lock
lease.
Expected: each holder reads the value that the previous holder wrote, or that one's pwrite or unlock
failed. --control does not pause.
"""
import errno
import fcntl
import os
import signal
import sys
import time
from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 8
PAUSE_COUNT = 5


def increment_counter(path, offset, deadline):
    """Returns the count of increments, the count of those that the next read lacked, and the result of close."""
    descriptor = os.open(path, os.O_RDWR)
    expected_values, increment_count, lost_count = {0}, 0, 0
    while time.monotonic() < deadline:
        try:
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 8, offset)
            value = int.from_bytes(os.pread(descriptor, 8, offset), "little")
            lost_count += value not in expected_values
            expected_values = {value, value + 1}
            os.pwrite(descriptor, (value + 1).to_bytes(8, "little"), offset)
            fcntl.lockf(descriptor, fcntl.LOCK_UN, 8, offset)
            expected_values = {value + 1}
            increment_count += 1
        except OSError as error:
            # A descriptor whose writes are lost stays unusable, also for a new lock.
            if IS_CONTROL or error.errno not in (errno.EIO, errno.ENOLCK):
                raise
            capture_result(os.close, descriptor)
            descriptor = os.open(path, os.O_RDWR)
    return increment_count, lost_count, capture_result(os.close, descriptor)


def run_steps(deployment):
    deployment.start_cluster()
    mounts = deployment.start_mount("a"), deployment.start_mount("b")
    for index in range(FILE_COUNT):
        (mounts[0] / str(index)).write_bytes(bytes(16))
    deadline = time.monotonic() + 3 * PAUSE_COUNT + 1
    waiters = [start_process(increment_counter, mount / str(index), offset, deadline)
               for index in range(FILE_COUNT) for mount, offset in zip(mounts, (0, 8))]
    for _ in range(0 if IS_CONTROL else PAUSE_COUNT):
        time.sleep(1)
        deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
        time.sleep(2)
        deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    increment_counts, lost_counts, close_results = zip(*(wait() for wait in waiters))
    assert all(increment_counts)
    check_condition(not any(lost_counts), f"{sum(lost_counts)} of {sum(increment_counts)} increments were lost after a "
                                          f"successful unlock; results of the final close: {set(close_results)}")


run_reproduction(run_steps)
