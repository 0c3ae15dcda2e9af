"""A process crashes if a thread other than the main one calls exit while others use a static Client.

Run exit_from_thread_crashes.cc 100 times, with delays of 0 to 50 ms.

Expected: every run exits with 0 within 5 s ("A process may exit with open clients and calls in flight").
With --control, the main thread calls exit.
"""
import signal
import subprocess
import sys
import time
from collections import Counter

from harness import check_condition, run_reproduction


def run_program(command):
    try:
        exit_code = subprocess.run(command, stderr=subprocess.DEVNULL, timeout=30).returncode
    except subprocess.TimeoutExpired:
        return "hang"
    return signal.Signals(-exit_code).name if exit_code < 0 else exit_code


def exit_from_thread(deployment):
    executable_path = deployment.compile_program("fieldlock")
    deployment.start_cluster(1)
    mode, deadline = "main" if "--control" in sys.argv else "thread", time.monotonic() + 60
    outcomes = Counter(run_program([executable_path, deployment.config_path, mode, str(delay_us)])
                       for delay_us in range(0, 50000, 500) if time.monotonic() < deadline)
    check_condition(set(outcomes) == {0}, f"outcomes: {dict(outcomes)}")


run_reproduction(exit_from_thread)
