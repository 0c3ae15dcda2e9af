"""On a mount that cannot read its callers' stacks, a stat beside a truncation has the old size with the new mtime.

Steps: on a mount without CAP_SYS_PTRACE, one process raises a file's size by truncate, and four keep calling fstat.
Expected: each size is seen with one mtime only. With --control, the mount has that capability.
"""
import collections
import multiprocessing
import os
import sys
import time

from harness import LIBC, check_condition, run_reproduction, start_process

DURATION_S = 10
PR_CAPBSET_DROP, CAP_SYS_PTRACE = 24, 19


def collect_versions(descriptor, is_stopped):
    versions = set()
    while not is_stopped.value:
        status = os.fstat(descriptor)
        versions.add((status.st_mtime_ns, status.st_size))
    return versions


def check_versions(deployment):
    deployment.start_cluster()
    if "--control" not in sys.argv:
        assert LIBC.prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0) == 0
    path = deployment.start_mount("a") / "file"
    path.touch()
    descriptor = os.open(path, os.O_PATH)
    is_stopped = multiprocessing.RawValue("b", False)
    waiters = [start_process(collect_versions, descriptor, is_stopped) for _ in range(4)]
    size, deadline = 0, time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        size += 1
        os.truncate(path, size)
    is_stopped.value = True
    mtime_counts = collections.Counter(size for _, size in set().union(*(wait() for wait in waiters)))
    mixed_count = sum(count > 1 for count in mtime_counts.values())
    check_condition(mixed_count == 0, f"{mixed_count} of {size} sizes were seen with two mtimes")


run_reproduction(check_versions)
