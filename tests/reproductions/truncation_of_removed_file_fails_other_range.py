"""A locked truncation of a removed file gives EIO to another mount's holder of a range below the new size.

Steps: two mounts open a file of two pages, and it is removed. A locks the first page and writes to it.
B locks the rest, truncates the file to one page, and unlocks. A calls fsync, unlocks and closes.
Expected: these three calls succeed, because no write was lost. With --control, the file is not removed.
"""
import fcntl
import os
import sys

from harness import capture_result, check_condition, run_reproduction

PAGE_BYTES = 4096


def run_scenario(deployment):
    deployment.start_cluster(1)
    path_a, path_b = deployment.start_mount("a") / "file", deployment.start_mount("b") / "file"
    path_a.write_bytes(bytes(2 * PAGE_BYTES))
    descriptor_a, descriptor_b = os.open(path_a, os.O_RDWR), os.open(path_b, os.O_RDWR)
    if "--control" not in sys.argv:
        path_a.unlink()
    fcntl.lockf(descriptor_a, fcntl.LOCK_EX, PAGE_BYTES, 0)
    os.pwrite(descriptor_a, b"data", 0)
    fcntl.lockf(descriptor_b, fcntl.LOCK_EX, 0, PAGE_BYTES)
    os.ftruncate(descriptor_b, PAGE_BYTES)
    fcntl.lockf(descriptor_b, fcntl.LOCK_UN)
    results = [capture_result(os.fsync, descriptor_a), capture_result(fcntl.lockf, descriptor_a, fcntl.LOCK_UN),
               capture_result(os.close, descriptor_a)]
    check_condition(results == [None] * 3, f"fsync, the unlock and close gave {results}")


run_reproduction(run_scenario)
