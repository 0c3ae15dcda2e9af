"""A deadlock within one file is never reported if a periodic signal restarts one of its waits.

Steps: every sync of the servers takes 10 ms, as on a hard disk. Two processes on two mounts each lock one byte of a
file, and then wait for the other's. The second has a handler for an interval timer of 10 ms, as under a profiler.
Expected, as on Linux: one call gives EDEADLK, and the other then succeeds, here within 15 s.
With --control, there is no timer.
"""
import errno
import fcntl
import multiprocessing
import os
import signal
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process
from slow_syncs import set_sync_delay, start_cluster

SYNC_DELAY_MS = 10
SIGNAL_INTERVAL_S = 0.01
TIMEOUT_S = 15


def lock_both(path, first_index, barrier):
    def check_deadline(*_):
        if time.monotonic() > deadline:
            signal.setitimer(signal.ITIMER_REAL, 0)
            raise OSError(errno.ETIME, f"no lock within TIMEOUT_S={TIMEOUT_S}")

    descriptor = os.open(path, os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, first_index)
    barrier.wait()
    time.sleep(first_index * 0.5)
    deadline = time.monotonic() + TIMEOUT_S
    if first_index == 1 and "--control" not in sys.argv:
        signal.signal(signal.SIGALRM, check_deadline)
        signal.setitimer(signal.ITIMER_REAL, SIGNAL_INTERVAL_S, SIGNAL_INTERVAL_S)
    result = capture_result(fcntl.lockf, descriptor, fcntl.LOCK_EX, 1, 1 - first_index)
    signal.setitimer(signal.ITIMER_REAL, 0)
    return {None: "locked", "ETIME": f"still waiting after {TIMEOUT_S} s"}.get(result, result)


def lock_in_opposite_order(deployment):
    start_cluster(deployment)
    paths = [deployment.start_mount(name) / "file" for name in "ab"]
    paths[0].touch()
    for server_id in range(3):
        set_sync_delay(deployment, server_id, SYNC_DELAY_MS)
    barrier = multiprocessing.Barrier(2)
    waiters = [start_process(lock_both, path, index, barrier) for index, path in enumerate(paths)]
    results = sorted(wait() for wait in waiters)
    check_condition(results == ["EDEADLOCK", "locked"], f"the results are {results}")


run_reproduction(lock_in_opposite_order)
