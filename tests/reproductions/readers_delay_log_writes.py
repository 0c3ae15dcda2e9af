"""A small write takes 200 ms if other processes open and read the end of its file on the same mount.

Steps: a process writes lines through a descriptor with O_WRONLY, as after `command > log`. Two others repeat open, a
read of the last 2,000 bytes and close, as `tail` does. One mount, and no fault.
Expected: writes take no fixed delay. --control opens the log with O_APPEND.
"""
import os
import sys
import time

from harness import check_condition, measure_duration_s, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 10


def read_tail(path, end_time):
    while time.monotonic() < end_time:
        descriptor = os.open(path, os.O_RDONLY)
        os.pread(descriptor, 2000, max(0, os.fstat(descriptor).st_size - 2000))
        os.close(descriptor)


def run_steps(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a") / "log"
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | (os.O_APPEND if IS_CONTROL else 0))
    end_time = time.monotonic() + DURATION_S
    readers = [start_process(read_tail, path, end_time) for _ in range(2)]
    durations_s = []
    while time.monotonic() < end_time:
        durations_s.append(measure_duration_s(os.write, descriptor, b"x" * 99 + b"\n"))
        time.sleep(0.001)
    for wait in readers:
        wait()
    delayed_count = sum(0.2 <= duration_s < 0.25 for duration_s in durations_s)
    check_condition(delayed_count < 5, f"{delayed_count} of {len(durations_s)} writes took 200 to 250 ms")


run_reproduction(run_steps)
