"""A mount whose timeout is below the lease never publishes a dead writer's bytes, and each stat takes that timeout.

Steps: mount B has --timeout-ms 1000, and the lease has its default of 1.5 s. Write a file on mount A, and kill A. After
3 s, read the file on B three times.
Expected: B publishes and reads the bytes, or reports a timeout. --control gives B a timeout of 3 s.
"""
import os
import signal
import sys
import time
from harness import capture_result, check_condition, run_reproduction

TIMEOUT_MS = 3000 if "--control" in sys.argv else 1000
CONTENT = b"written before the crash\n"


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b", timeout_ms=TIMEOUT_MS)
    os.write(os.open(mount_a / "log", os.O_WRONLY | os.O_CREAT), CONTENT)
    deployment.stop_mount("a", signal.SIGKILL)
    time.sleep(3)
    for _ in range(3):
        start_time = time.monotonic()
        content = capture_result((mount_b / "log").read_bytes)
        check_condition(content in (CONTENT, "EAGAIN"), f"B reads {content} in {time.monotonic() - start_time:.1f} s")


run_reproduction(run_steps)
