"""An interrupt at the end of a Python lock block whose body has raised leaks the lock for the life of the session.

Steps: in a loop, the body of a `flock` block raises KeyError, which the caller handles. SIGALRM, whose handler raises
like that of Ctrl-C, arrives at a random time near the end of the body. After each interrupt the program drops the
exception and collects garbage, and another session takes the lock.
Expected: the other session gets the lock each time. With --control, the body raises nothing.
"""
import gc
import random
import signal
import sys

from harness import capture_result, check_condition, run_reproduction

ITERATION_COUNT = 300


class AlarmError(BaseException):
    pass


def raise_alarm(*_):
    raise AlarmError


def run_block(client, inode):
    try:
        with client.flock(inode):
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, 1e-4))
            if "--control" not in sys.argv:
                raise KeyError
    except KeyError:
        pass
    while True:
        pass


def acquire_lock(client, inode):
    with client.flock(inode):
        return "the lock"


def run_scenario(deployment):
    deployment.start_cluster(1)
    client, other = deployment.open_client(), deployment.open_client(timeout=15)
    inode = client.create("/lock")
    signal.signal(signal.SIGALRM, raise_alarm)
    for index in range(ITERATION_COUNT):
        try:
            run_block(client, inode)
        except AlarmError:
            pass
        gc.collect()
        result = capture_result(acquire_lock, other, inode)
        if result != "the lock":
            break
    check_condition(result == "the lock", f"after interrupt {index + 1}, the other session got {result}")


run_reproduction(run_scenario)
