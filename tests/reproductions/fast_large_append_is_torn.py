"""A large append that takes far less than a quarter of a lease is cut short, and another mount's append lands inside
it.

Steps: put the data directory on a tmpfs. On mount A, append records of 48 MiB back to back. About 1.05 s after the
first, append one line on mount B. Do up to 25 rounds. The lease is 1.5 s.
Expected: a write that returns within a quarter of a lease (this takes 0.25 s) has the full count.
--control appends the line after 0.3 s, before a publication is due.
"""
import os
import random
import subprocess
import sys
import time

from harness import check_condition, failed_checks, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
RECORD = b"r" * (48 << 20)
MAX_CALL_DURATION_S = 0.25


def append_line(path, due_time):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    time.sleep(max(0, due_time - time.monotonic()))
    os.write(descriptor, b"line\n")
    os.close(descriptor)


def run_steps(deployment):
    disk = deployment.root / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", disk], check=True)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster(content_retention_ms=1000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for _ in range(25):
        (mount_a / "log").write_bytes(b"")
        start_time = time.monotonic() + 0.5
        delay_s = 0.3 if IS_CONTROL else random.uniform(1.0, 1.09)
        wait_for_line = start_process(append_line, mount_b / "log", start_time + delay_s)
        descriptor = os.open(mount_a / "log", os.O_WRONLY | os.O_APPEND)
        time.sleep(max(0, start_time - time.monotonic()))
        while (call_time := time.monotonic()) < start_time + delay_s + 0.15:
            byte_count = os.write(descriptor, RECORD)
            duration_s = time.monotonic() - call_time
            if byte_count != len(RECORD):
                check_condition(duration_s > MAX_CALL_DURATION_S,
                                f"a write of {len(RECORD)} bytes returned {byte_count} after {duration_s:.3f} s")
        wait_for_line()
        os.close(descriptor)
        if failed_checks:
            break


run_reproduction(run_steps)
