"""Nested locks starve a writer, if the enclosing lock is on another group.

Steps: 24 sessions each hold a shared lock on the ownership of a file. Inside that block, each repeatedly takes and
releases a shared lock on its xattrs. Another session calls setxattr 5 times.
Expected (LOCK-3, LOCK-5): each call succeeds within its timeout of 5 s. It needs one lease at most.
With --control, the sessions hold no lock on the ownership.
"""
import contextlib
import multiprocessing
import sys
import time

from harness import capture_result, check_condition, fieldlock, run_reproduction, start_process

LOCKER_COUNT = 24
TIMEOUT_S = 5


def repeat_lock(deployment, inode, barrier, stop_event):
    with deployment.open_client() as client, contextlib.ExitStack() as stack:
        if "--control" not in sys.argv:
            stack.enter_context(client.lock(inode, fieldlock.Groups.OWNERSHIP, shared=True))
        barrier.wait()
        while not stop_event.is_set():
            with client.lock(inode, fieldlock.Groups.XATTR, shared=True):
                pass


def write_beside_lockers(deployment):
    deployment.start_cluster()
    with deployment.open_client() as client:
        inode = client.create("/file")
    barrier, stop_event = multiprocessing.Barrier(LOCKER_COUNT + 1), multiprocessing.Event()
    waiters = [start_process(repeat_lock, deployment, inode, barrier, stop_event) for _ in range(LOCKER_COUNT)]
    barrier.wait()
    time.sleep(1)
    with deployment.open_client(timeout=TIMEOUT_S) as client:
        for _ in range(5):
            start_time = time.monotonic()
            result = capture_result(client.setxattr, inode, "user.state", b"done")
            check_condition(result is None, f"setxattr gave {result or 'ok'} in {time.monotonic() - start_time:.2f} s")
            time.sleep(0.5)
    stop_event.set()
    for wait in waiters:
        wait()


run_reproduction(write_beside_lockers)
