"""On a single mount, io_uring writes at explicit offsets fail with ESTALE while another process stats the file.

Steps: one process writes each block of a new file once, in the order 0, 2, 1, 3, 5, 4, with one request at a time.
Two others call stat. Nothing else writes the file, and no fault is injected.
Expected: every write succeeds. --control leaves out the stats. Needs liburing-dev.
"""
import os
import subprocess
import sys
import time

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 10


def stat_file(path, end_time):
    while time.monotonic() < end_time and not IS_CONTROL:
        os.stat(path)
        time.sleep(0.001)


def run_steps(deployment):
    deployment.start_cluster()
    program = deployment.compile_program("uring")
    path = deployment.start_mount("a") / "file"
    path.touch()
    waiters = [start_process(stat_file, path, time.monotonic() + DURATION_S) for _ in range(2)]
    write_count, refused_count = map(int, subprocess.check_output([program, path, str(DURATION_S)]).split())
    for wait in waiters:
        wait()
    check_condition(refused_count == 0, f"{refused_count} of {write_count} writes failed with ESTALE")


run_reproduction(run_steps)
