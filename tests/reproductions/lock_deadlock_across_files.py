"""Two processes that take POSIX locks on two files in opposite order wait for ever.

Steps: each process locks one file, and then waits for the other's with F_SETLKW. Once on one mount, once on two.
Expected, as on Linux: one call gives EDEADLK, and the other then succeeds, here within 120 s.
With --control, the two locks are ranges of one file.
"""
import errno
import fcntl
import multiprocessing
import os
import signal
import sys
import time

from harness import capture_result, compare_with_local, start_process

TIMEOUT_S = 120


def raise_timeout(*_):
    raise OSError(errno.ETIME, f"no lock within TIMEOUT_S={TIMEOUT_S}")


def lock_both(directory, first_index, barrier):
    names = ("file0", "file0" if "--control" in sys.argv else "file1")
    descriptors = [os.open(directory / name, os.O_RDWR | os.O_CREAT) for name in names]
    fcntl.lockf(descriptors[first_index], fcntl.LOCK_EX, 1, first_index)
    barrier.wait()
    time.sleep(first_index * 0.5)
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(TIMEOUT_S)
    result = capture_result(fcntl.lockf, descriptors[1 - first_index], fcntl.LOCK_EX, 1, 1 - first_index)
    return {None: "locked", "ETIME": f"still waiting after {TIMEOUT_S} s"}.get(result, result)


def lock_on_two_mounts(*directories):
    barrier = multiprocessing.Barrier(2)
    waiters = [start_process(lock_both, directory, index, barrier) for index, directory in enumerate(directories)]
    return sorted(wait() for wait in waiters)


def lock_on_one_mount(directory_a, _):
    return lock_on_two_mounts(directory_a, directory_a)


compare_with_local(lock_on_one_mount, lock_on_two_mounts)
