"""A blocking lock call of a process with a 10 ms SA_RESTART timer starves behind ordinary lockers.

Steps: six processes repeat: F_SETLKW, sleep 5 ms, F_UNLCK, sleep 1 ms. A seventh does the same with an interval timer
of 10 ms, whose handler has SA_RESTART. They run for 20 s in a local directory, and then on two mounts.
Expected: no lock call of the seventh process waits for 10 s. The others each get the lock hundreds of times meanwhile.
--control: the seventh process has no timer.
"""
import fcntl
import os
import signal
import struct
import sys
import time

from harness import check_condition, measure_duration_s, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 20
MAX_WAIT_S = 10


def take_locks(path, has_timer, deadline):
    """Returns the number of acquisitions, and the longest wait in seconds."""
    descriptor = os.open(path, os.O_RDWR)
    if has_timer:
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.siginterrupt(signal.SIGALRM, False)
        signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    waits_s = []
    while time.monotonic() < deadline:
        waits_s.append(measure_duration_s(fcntl.fcntl, descriptor, fcntl.F_SETLKW,
                                          struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0)))
        time.sleep(0.005)
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
        time.sleep(0.001)
    signal.setitimer(signal.ITIMER_REAL, 0)
    return len(waits_s), round(max(waits_s), 2)


def run_lockers(directories):
    (directories[0] / "lock").touch()
    deadline = time.monotonic() + DURATION_S
    waiters = [start_process(take_locks, directories[index % 2] / "lock", index == 6 and not IS_CONTROL, deadline)
               for index in range(7)]
    results = [wait() for wait in waiters]
    print(f"{directories[0].name}: (acquisitions, longest wait in s): {results}")
    return results[6]


def compare_waits(deployment):
    deployment.start_cluster()
    expected = run_lockers([deployment.root] * 2)
    actual = run_lockers([deployment.start_mount("a"), deployment.start_mount("b")])
    check_condition(actual[1] < MAX_WAIT_S,
                    f"the seventh process: (acquisitions, longest wait in s) = {actual} (local: {expected})")


run_reproduction(compare_waits)
