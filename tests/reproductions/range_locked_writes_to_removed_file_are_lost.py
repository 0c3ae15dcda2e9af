"""The first writes of several mounts to a removed sparse file erase each other, although each locks its range.

Steps: a file is created and extended to one page. One process on each of four mounts opens it, and it is removed.
Each locks a page of its own with fcntl. All write their pages at the same time, and unlock. One then locks and reads
the whole file. This is repeated for up to 90 s.
Expected: the file has all four pages. A round in which a call fails does not count.
--control lets one process write before the others start.
"""
import fcntl
import multiprocessing
import os
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
MOUNT_COUNT = 4
PAGE_BYTES = 4096
DURATION_S = 90


def make_page(index):
    return bytes([index + 1]) * PAGE_BYTES


def run_writer(path, index, barrier, error_event, stop_event):
    """The writer with index 0 creates, removes and checks each file. It returns the first wrong result."""
    deadline = time.monotonic() + DURATION_S
    failure = None
    round_count = 0
    while not stop_event.is_set():
        round_count += 1
        barrier.wait()
        if index == 0:
            with open(path, "wb") as file:
                file.truncate(PAGE_BYTES)
        barrier.wait()
        descriptor = os.open(path, os.O_RDWR)
        barrier.wait()
        if index == 0:
            path.unlink()
        barrier.wait()
        fcntl.lockf(descriptor, fcntl.LOCK_EX, PAGE_BYTES, index * PAGE_BYTES)
        if IS_CONTROL and index == 0:
            os.pwrite(descriptor, make_page(index), 0)
        barrier.wait()
        results = [capture_result(os.pwrite, descriptor, make_page(index), index * PAGE_BYTES),
                   capture_result(os.fsync, descriptor), capture_result(fcntl.lockf, descriptor, fcntl.LOCK_UN)]
        if results != [PAGE_BYTES, None, None]:
            print(f"round {round_count}, writer {index}: pwrite, fsync and the unlock returned {results}")
            error_event.set()
        barrier.wait()
        if index == 0:
            fcntl.lockf(descriptor, fcntl.LOCK_SH)
            contents = capture_result(os.pread, descriptor, 1 << 20, 0)
            if not error_event.is_set() and contents != b"".join(map(make_page, range(MOUNT_COUNT))):
                failure = f"in round {round_count}, the pages start with {list(contents[::PAGE_BYTES])}"
            error_event.clear()
            if failure or time.monotonic() > deadline:
                print(f"{round_count} rounds")
                stop_event.set()
        capture_result(os.close, descriptor)
        barrier.wait()
    return failure


def run_steps(deployment):
    deployment.start_cluster()
    paths = [deployment.start_mount(f"mount-{index}") / "scratch" for index in range(MOUNT_COUNT)]
    barrier = multiprocessing.Barrier(MOUNT_COUNT)
    error_event, stop_event = multiprocessing.Event(), multiprocessing.Event()
    waiters = [start_process(run_writer, path, index, barrier, error_event, stop_event)
               for index, path in enumerate(paths)]
    failure, *_ = [wait() for wait in waiters]
    check_condition(not failure, failure or "each file had all pages")


run_reproduction(run_steps, timeout_s=DURATION_S + 150)
