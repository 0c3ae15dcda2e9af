"""F_SETLKW reports EDEADLK for a cycle through a wait that has already returned EINTR.

Steps: process 1 on mount A holds byte 1, and process 2 on mount B holds byte 2. Process 1 waits for byte 2, until a
timer ends that call with EINTR. Only then, process 2 waits for byte 1, which process 1 unlocks 50 ms later. Two other
processes on A lock and unlock bytes of their own.
Expected: process 2 gets byte 1, as in a local directory. Nobody waits for it, so there is no cycle.
--control: process 2 sleeps for 0.5 s before its call.
"""
import collections
import ctypes
import errno
import fcntl
import multiprocessing
import os
import signal
import struct
import sys
import time

from harness import LIBC, compare_with_local, start_process

IS_CONTROL = "--control" in sys.argv
ROUND_COUNT = 40


def set_lock(descriptor, lock_type, offset):
    """Returns "ok" or the errno name. Unlike Python's functions, it does not repeat the call after EINTR."""
    lock = ctypes.create_string_buffer(struct.pack("hhqqi", lock_type, 0, offset, 1, 0), 32)
    return "ok" if LIBC.fcntl(descriptor, fcntl.F_SETLKW, lock) == 0 else errno.errorcode[ctypes.get_errno()]


def lock_after_interrupted_wait(directory_a, directory_b):
    (directory_a / "file").touch()
    barrier, is_stopped = multiprocessing.Barrier(2, timeout=30), multiprocessing.RawValue("i", 0)

    def run_first_process():
        descriptor = os.open(directory_a / "file", os.O_RDWR)
        signal.signal(signal.SIGALRM, lambda *_: None)
        for _ in range(ROUND_COUNT):
            set_lock(descriptor, fcntl.F_WRLCK, 1)
            barrier.wait()
            signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
            result = set_lock(descriptor, fcntl.F_WRLCK, 2)
            signal.setitimer(signal.ITIMER_REAL, 0)
            if result != "EINTR":
                raise RuntimeError(f"the wait for byte 2 returned {result}, not EINTR")
            barrier.wait()
            time.sleep(0.55 if IS_CONTROL else 0.05)
            set_lock(descriptor, fcntl.F_UNLCK, 1)
            barrier.wait()

    def run_second_process():
        descriptor = os.open(directory_b / "file", os.O_RDWR)
        set_lock(descriptor, fcntl.F_WRLCK, 2)
        results = collections.Counter()
        for _ in range(ROUND_COUNT):
            barrier.wait()
            barrier.wait()
            if IS_CONTROL:
                time.sleep(0.5)
            results[set_lock(descriptor, fcntl.F_WRLCK, 1)] += 1
            set_lock(descriptor, fcntl.F_UNLCK, 1)
            barrier.wait()
        return dict(results)

    def lock_own_byte(offset):
        descriptor = os.open(directory_a / "file", os.O_RDWR)
        while not is_stopped.value:
            set_lock(descriptor, fcntl.F_WRLCK, offset)
            set_lock(descriptor, fcntl.F_UNLCK, offset)
            time.sleep(0.0005)

    waiters = [start_process(lock_own_byte, 10), start_process(lock_own_byte, 11), start_process(run_first_process)]
    results = start_process(run_second_process)()
    is_stopped.value = 1
    for wait in waiters:
        wait()
    return results


compare_with_local(lock_after_interrupted_wait)
