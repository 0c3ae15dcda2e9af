"""While one mount is paused in a writeback of a removed file, healthy mounts erase each other's locked stores.

Steps: five mounts open a file, which is then removed. One is paused during a writeback of the second page. A process on
each other mount repeatedly locks its own 100 bytes of the first page, checks that they have its previous value, stores
the next one, calls msync and unlocks.
Expected: no store is lost after a successful msync. With --control, the fifth mount is idle and is not paused.
"""
import fcntl
import mmap
import multiprocessing
import os
import re
import sys
import time
from pathlib import Path

from harness import capture_result, check_condition, pause_when, run_reproduction, start_process

PAGE_BYTES = 4096
WRITER_COUNT = 4
RECORD_BYTES = 100
ROUND_COUNT = 2000


def store_repeatedly(descriptor):
    """Locks the second page, and syncs stores to it until the process is killed."""
    fcntl.lockf(descriptor, fcntl.LOCK_EX, PAGE_BYTES, PAGE_BYTES)
    mapping = mmap.mmap(descriptor, PAGE_BYTES, offset=PAGE_BYTES)
    while True:
        mapping[:8] = os.urandom(8)
        capture_result(mapping.flush)


def pause_in_writeback(deployment, name, descriptor):
    """Pauses the mount of descriptor during a writeback. /proc/locks only serves to time the signal."""
    process = deployment.mount_processes[name]
    start_process(store_repeatedly, descriptor)
    os.close(descriptor)  # A later child would inherit it, and block in its exit.
    deadline = time.monotonic() + 5

    def is_in_writeback():
        time.sleep(0.005)
        pattern = rf"FLOCK +ADVISORY +WRITE +{process.pid} "
        # Releases that take no such flock are paused at the deadline.
        return re.search(pattern, Path("/proc/locks").read_text()) or time.monotonic() > deadline

    time.sleep(0.5)
    pause_when(process, is_in_writeback)


def run_writer(descriptor, index, barrier):
    """Returns the count of rounds after which the record lacked its synced value, or the errno name of msync."""
    mapping = mmap.mmap(descriptor, PAGE_BYTES)
    offset = index * RECORD_BYTES
    expected = bytes(RECORD_BYTES)
    loss_count = 0
    for round_index in range(ROUND_COUNT):
        barrier.wait()
        fcntl.lockf(descriptor, fcntl.LOCK_EX, RECORD_BYTES, offset)
        loss_count += os.pread(descriptor, RECORD_BYTES, offset) != expected
        expected = bytes([round_index % 255 + 1]) * RECORD_BYTES
        mapping[offset:offset + RECORD_BYTES] = expected
        barrier.wait()
        if error_name := capture_result(mapping.flush):
            return error_name
        fcntl.lockf(descriptor, fcntl.LOCK_UN, RECORD_BYTES, offset)
    return loss_count


def run_scenario(deployment):
    deployment.start_cluster(1)
    paths = [deployment.start_mount(str(index), timeout_ms=10000) / "table" for index in range(WRITER_COUNT + 1)]
    paths[0].write_bytes(bytes(2 * PAGE_BYTES))
    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    paths[0].unlink()
    if "--control" not in sys.argv:
        pause_in_writeback(deployment, str(WRITER_COUNT), descriptors[WRITER_COUNT])
    barrier = multiprocessing.Barrier(WRITER_COUNT)
    waiters = [start_process(run_writer, descriptors[index], index, barrier) for index in range(WRITER_COUNT)]
    results = [wait() for wait in waiters]
    check_condition(not any(results), f"lost synced stores or msync error of each writer: {results}")


run_reproduction(run_scenario)
