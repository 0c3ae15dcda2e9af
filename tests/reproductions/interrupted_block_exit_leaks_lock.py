"""An interrupt at the end of a Python `flock` or `lock` block leaves its lock held until the session closes.

1. One session runs empty blocks in a loop, until a signal handler raises KeyboardInterrupt at a random time.
2. The program handles and drops the exception. No block is open any more. Steps 1 and 2 repeat up to 3,000 times.

Expected: after each interrupt, another session gets the file lock, and the first session's writes are not fenced.
With --control, the body of the block raises the exception.
"""
import gc
import random
import signal
import sys

from harness import capture_result, check_condition, run_reproduction, wait_until

INTERRUPT_COUNT = 3000
IS_CONTROL = "--control" in sys.argv


def run_until_interrupt(open_block):
    try:
        if not IS_CONTROL:
            signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.005))
        while True:
            with open_block():
                if IS_CONTROL:
                    raise KeyboardInterrupt
    except KeyboardInterrupt:
        pass


def try_flock(client, path):
    with client.flock(path, blocking=False):
        return "ok"


def check_file_lock(holder, other):
    holder.create("/flock")
    for count in range(1, INTERRUPT_COUNT + 1):
        run_until_interrupt(lambda: holder.flock("/flock"))
        if capture_result(try_flock, other, "/flock") == "ok":
            continue
        gc.collect()
        if not wait_until(lambda: capture_result(try_flock, other, "/flock") == "ok", 15):
            return check_condition(False, f"15 s after interrupt {count}, the file lock is still held")
    return check_condition(True, "every file lock was released")


def check_explicit_lock(holder, other):
    holder.create("/lock")
    for count in range(1, INTERRUPT_COUNT + 1):
        run_until_interrupt(lambda: holder.lock("/lock"))
        other.chmod("/lock", 0o644)
        if capture_result(holder.chmod, "/lock", 0o644) is None:
            continue
        gc.collect()
        holder.unlock("/lock")
        with holder.lock("/lock"):
            result = capture_result(holder.chmod, "/lock", 0o644)
        if result is not None:
            return check_condition(False, f"after interrupt {count}, a chmod in a new lock block gives {result}")
    return check_condition(True, "every explicit lock was released")


def run_scenario(deployment):
    deployment.start_cluster()
    holder, other = deployment.open_client(), deployment.open_client()
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    check_file_lock(holder, other)
    check_explicit_lock(holder, other)


run_reproduction(run_scenario)
