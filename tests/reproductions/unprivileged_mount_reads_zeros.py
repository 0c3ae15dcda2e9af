"""On a mount without CAP_DAC_READ_SEARCH, a read returns zeros after another mount has truncated the file.

Steps: mount A lacks that capability. A process there opens a file of the letter x, and mount B truncates it. The
process then reads a part below the old size, while two others keep calling fstat and reading through other descriptors.
Expected: no read returns a zero, and none fails. --control keeps the capability.
"""
import multiprocessing
import os
import sys
import time

from harness import check_condition, run_reproduction, start_process

DURATION_S = 4
FULL_SIZE, TRUNCATED_SIZE = 20000, 5000


def count_bad_reads(path, is_stopped, should_stat):
    bad_read_count = 0
    descriptor = os.open(path, os.O_RDONLY)
    while not is_stopped.value:
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        if should_stat:
            os.fstat(descriptor)
        bad_read_count += 0 in os.pread(descriptor, 10000, 0)
    os.close(descriptor)
    return bad_read_count


def run_scenario(deployment):
    deployment.start_cluster()
    path_b = deployment.start_mount("b") / "directory/file"
    if "--control" not in sys.argv:
        deployment.drop_search_capability()
    path_a = deployment.start_mount("a") / "directory/file"
    path_b.parent.mkdir()
    path_b.write_bytes(b"x" * FULL_SIZE)
    is_stopped = multiprocessing.RawValue("b", False)
    waiters = [start_process(count_bad_reads, path_a, is_stopped, index > 0) for index in range(3)]
    descriptor = os.open(path_b, os.O_WRONLY)
    end_time, round_count = time.monotonic() + DURATION_S, 0
    while time.monotonic() < end_time:
        os.ftruncate(descriptor, TRUNCATED_SIZE)
        time.sleep(0.01)
        os.pwrite(descriptor, b"x" * (FULL_SIZE - TRUNCATED_SIZE), TRUNCATED_SIZE)
        os.fsync(descriptor)
        time.sleep(0.01)
        round_count += 1
    is_stopped.value = True
    bad_read_count = sum(wait() for wait in waiters)
    check_condition(bad_read_count == 0, f"{bad_read_count} reads had zeros, beside {round_count} truncations")


run_reproduction(run_scenario)
