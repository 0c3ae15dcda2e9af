"""A dead mount delays the next writer of a file by two leases.

Steps: on mount A, append to a new file, and kill A. On mount B, time open(O_APPEND), write and close.
Expected: one lease plus the copy of 4 bytes; this allows 1.7 leases. --control kills A after its publication.
"""
import os
import signal
import sys
import time

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
LEASE_S = 1.5


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    descriptor = os.open(mount_a / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"one\n")
    if IS_CONTROL:
        time.sleep(1.2)
    deployment.stop_mount("a", signal.SIGKILL)
    start_time = time.monotonic()
    descriptor = os.open(mount_b / "log", os.O_WRONLY | os.O_APPEND)
    open_s = time.monotonic() - start_time
    os.write(descriptor, b"two\n")
    os.close(descriptor)
    total_s = time.monotonic() - start_time
    check_condition(total_s < 1.7 * LEASE_S, f"open took {open_s:.2f} s, and the whole append {total_s:.2f} s")


run_reproduction(run_steps)
