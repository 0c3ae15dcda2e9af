"""On a mount without CAP_DAC_READ_SEARCH, an append deadlocks with the removal of a hard link until its timeout.

Steps: mount B serves a single user without that capability, with a timeout of 10 s. For at most 60 s, one process on B
appends to a file, one calls fstat, and two create and remove a hard link of it. Mount A keeps changing its mode.
Expected: no call fails or takes over 4 s. --control keeps the capability.
"""
import itertools
import multiprocessing
import os
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 60
MAX_CALL_DURATION_S = 4


def repeat_call(name, function, is_done):
    """Returns a description of the first call that fails or is slow, or None."""
    while not is_done.wait(0.001):
        start_time = time.monotonic()
        result = capture_result(function)
        duration_s = time.monotonic() - start_time
        if isinstance(result, str) or duration_s > MAX_CALL_DURATION_S:
            is_done.set()
            return f"{name} gave {result if isinstance(result, str) else 'ok'} after {duration_s:.1f} s"
    return None


def cycle_link(path, link_path):
    os.link(path, link_path)
    os.unlink(link_path)


def run_steps(deployment):
    deployment.start_cluster()
    path_a = deployment.start_mount("a") / "log"
    if not IS_CONTROL:
        deployment.drop_search_capability()
    mount_b = deployment.start_mount("b", timeout_ms=10000)
    descriptor = os.open(mount_b / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    modes = itertools.cycle([0o644, 0o664])
    calls = {"chmod": lambda: os.chmod(path_a, next(modes)),
             "append": lambda: os.write(descriptor, b"record\n"),
             "fstat": lambda: os.fstat(descriptor),
             "first link": lambda: cycle_link(mount_b / "log", mount_b / "first"),
             "second link": lambda: cycle_link(mount_b / "log", mount_b / "second")}
    is_done = multiprocessing.Event()
    waiters = [start_process(repeat_call, name, function, is_done) for name, function in calls.items()]
    start_time = time.monotonic()
    is_done.wait(DURATION_S)
    is_done.set()
    results = [result for result in (wait() for wait in waiters) if result]
    check_condition(not results, f"after {time.monotonic() - start_time:.0f} s: {results}")


run_reproduction(run_steps)
