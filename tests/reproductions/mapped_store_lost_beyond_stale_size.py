"""A store through a shared mapping into bytes that another mount has appended is lost, although msync succeeds.

Steps: a process on mount A keeps overwriting the header of a file. In a loop, append a slot of 8 bytes on mount B and
close. Then a new process on A opens the file, maps the size that fstat returns, stores into that slot, and calls msync,
munmap and close. At the end, read the file on a third mount. No fault is injected.
Expected: each slot has its store, and no process dies of SIGBUS. --control overwrites on the third mount.
"""
import mmap
import os
import signal
import sys
import time

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 15
HEADER_BYTES = 8192
EMPTY_SLOT, STORED_SLOT = b"-empty-\n", b"STORED!\n"


def overwrite_header(path, end_time):
    descriptor = os.open(path, os.O_WRONLY)
    while time.monotonic() < end_time:
        os.pwrite(descriptor, b"header\n", 0)
    os.close(descriptor)


def store_last_slot(path):
    """Returns the wait status of a child process that makes the store."""
    if pid := os.fork():
        return os.waitpid(pid, 0)[1]
    exit_code = 1
    try:
        with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[-8:] = STORED_SLOT
            mapping.flush()
        exit_code = 0
    finally:
        os._exit(exit_code)


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b, path_c = (deployment.start_mount(name) / "table" for name in "abc")
    path_a.write_bytes(bytes(HEADER_BYTES))
    end_time = time.monotonic() + DURATION_S
    wait_for_writer = start_process(overwrite_header, path_c if IS_CONTROL else path_a, end_time)
    statuses = []
    while time.monotonic() < end_time:
        with open(path_b, "ab") as file:
            file.write(EMPTY_SLOT)
        statuses.append(store_last_slot(path_a))
    wait_for_writer()
    content = path_c.read_bytes()[HEADER_BYTES:]
    lost_count = sum(status == 0 and content[8 * index:8 * index + 8] != STORED_SLOT
                     for index, status in enumerate(statuses))
    signal_count = sum(os.WIFSIGNALED(status) and os.WTERMSIG(status) == signal.SIGBUS for status in statuses)
    check_condition(lost_count == 0,
                    f"{lost_count} of {statuses.count(0)} stores with a successful msync are not in the file")
    check_condition(signal_count == 0, f"{signal_count} of {len(statuses)} processes died of SIGBUS")


run_reproduction(run_steps)
