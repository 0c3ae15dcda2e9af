"""A writeback of a removed file that gives up waiting for another mount is applied after its file lock has ended.

Steps: three mounts open a file, which is then removed. Mount c is paused during a writeback of the second page.
A process on mount a locks the first page, stores into it and calls msync. Mount a is paused during that call.
A process on mount b gets the lock, writes and syncs the same bytes, and keeps the lock. Mount a is resumed.
Expected: the holder still reads its own bytes. With --control, mount c is idle and is not paused.
"""
import fcntl
import mmap
import os
import re
import signal
import sys
import time
from pathlib import Path

from harness import capture_result, check_condition, pause_when, run_reproduction, start_process

PAGE_BYTES = 4096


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


def store_once(descriptor, sender):
    fcntl.lockf(descriptor, fcntl.LOCK_EX, PAGE_BYTES, 0)
    mapping = mmap.mmap(descriptor, PAGE_BYTES)
    mapping[:3] = b"old"
    os.write(sender, b"x")
    return capture_result(mapping.flush)


def run_scenario(deployment):
    deployment.start_cluster(1)
    paths = {name: deployment.start_mount(name, timeout_ms=20000) / "table" for name in "abc"}
    paths["a"].write_bytes(bytes(2 * PAGE_BYTES))
    descriptors = {name: os.open(path, os.O_RDWR) for name, path in paths.items()}
    paths["a"].unlink()
    if "--control" not in sys.argv:
        pause_in_writeback(deployment, "c", descriptors["c"])
    receiver, sender = os.pipe()
    wait_for_writer = start_process(store_once, descriptors["a"], sender)
    os.read(receiver, 1)
    time.sleep(0.4)
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    fcntl.lockf(descriptors["b"], fcntl.LOCK_EX, PAGE_BYTES, 0)
    os.pwrite(descriptors["b"], b"new", 0)
    os.fsync(descriptors["b"])
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    print("the former holder's msync returned", wait_for_writer())
    os.posix_fadvise(descriptors["b"], 0, 0, os.POSIX_FADV_DONTNEED)
    stored_bytes = os.pread(descriptors["b"], 3, 0)
    check_condition(stored_bytes == b"new", f"the lock holder synced b'new', and read {stored_bytes}")


run_reproduction(run_scenario)
