"""Paused waiters for an explicit lock delay the next writer by two leases instead of one.

Steps: session A locks a file. Five other processes request the lock, and are paused (SIGSTOP) 30 ms later. A unlocks,
and session B calls chmod. This runs five times.
Expected: the paused waiters delay B by one lease (1.5 s) in all. At most one of the five calls may exceed 2.3 s.
With --control there is one waiter.
"""
import multiprocessing
import os
import signal
import sys
import time
from harness import check_condition, measure_duration_s, run_reproduction

WAITER_COUNT = 1 if "--control" in sys.argv else 5
MAX_DURATION_S = 2.3


def request_lock(deployment, inode, start_event):
    client = deployment.open_client()
    client.stat("/")
    start_event.wait()
    with client.lock(inode):
        time.sleep(100)


def write_behind_paused_waiters(deployment):
    deployment.start_cluster()
    time.sleep(2)
    context = multiprocessing.get_context("fork")
    durations_s = []
    with deployment.open_client() as holder, deployment.open_client() as writer:
        for index in range(5):
            inode = holder.create(f"/f{index}")
            start_event = context.Event()
            with holder.lock(inode):
                waiters = [context.Process(target=request_lock, args=(deployment, inode, start_event))
                           for _ in range(WAITER_COUNT)]
                for waiter in waiters:
                    waiter.start()
                time.sleep(1)
                start_event.set()
                time.sleep(0.03)
                for waiter in waiters:
                    os.kill(waiter.pid, signal.SIGSTOP)
            durations_s.append(measure_duration_s(writer.chmod, inode, 0o600))
            for waiter in waiters:
                waiter.kill()
                waiter.join()
    check_condition(sum(duration_s > MAX_DURATION_S for duration_s in durations_s) <= 1,
                    f"the chmod calls took {', '.join(f'{duration_s:.2f}' for duration_s in durations_s)} s")


run_reproduction(write_behind_paused_waiters)
