"""After another mount has truncated a log, a new descriptor reads zeros beyond the end of the file.

Steps: a process on mount A keeps appending lines with O_WRONLY | O_APPEND. In a loop, wait 0.1 s and truncate the log
to 0 on mount B, as logrotate's copytruncate does. Then on A, open the log with O_RDONLY and read up to 1 MiB. No fault
is injected.
Expected: A reads only lines. The file never has a zero byte. --control appends on a third mount.
"""
import os
import sys
import time

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 15
LINE = b"x" * 99 + b"\n"


def append_lines(path, end_time):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while time.monotonic() < end_time:
        os.write(descriptor, LINE)
    os.close(descriptor)


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b, path_c = (deployment.start_mount(name) / "log" for name in "abc")
    path_a.touch()
    end_time = time.monotonic() + DURATION_S
    wait_for_writer = start_process(append_lines, path_c if IS_CONTROL else path_a, end_time)
    zero_counts = []
    while time.monotonic() < end_time:
        time.sleep(0.1)
        os.truncate(path_b, 0)
        descriptor = os.open(path_a, os.O_RDONLY)
        zero_counts.append(os.read(descriptor, 1 << 20).count(0))
        os.close(descriptor)
    wait_for_writer()
    assert 0 not in path_c.read_bytes()
    check_condition(not any(zero_counts), f"{sum(map(bool, zero_counts))} of {len(zero_counts)} reads had zeros, "
                                          f"up to {max(zero_counts)} bytes")


run_reproduction(run_steps)
