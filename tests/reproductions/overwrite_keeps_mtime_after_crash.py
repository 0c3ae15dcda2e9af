"""After a mount's crash, an overwrite in place is visible for good, but the mtime and ctime never change.

Steps: write a file, and set its mtime to 2001. On mount A, overwrite its first bytes with pwrite. End A by SIGKILL
(and, for a second file and mount, by SIGTERM). On mount B, read and stat the file, and again 4 s later.
Expected: if B reads the new bytes, the mtime is that of the write. --control also appends one byte.
"""
import os
import signal
import sys
import time

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
MTIME_S = 1_000_000_000


def run_steps(deployment):
    deployment.start_cluster()
    mount_b = deployment.start_mount("b")
    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        name = signal_number.name
        mount_a = deployment.start_mount(name)
        (mount_b / name).write_bytes(b"old contents")
        os.utime(mount_b / name, (MTIME_S, MTIME_S))
        old_ctime_ns = os.stat(mount_b / name).st_ctime_ns
        descriptor = os.open(mount_a / name, os.O_WRONLY)
        os.pwrite(descriptor, b"new contents" + b"!" * IS_CONTROL, 0)
        deployment.stop_mount(name, signal_number)
        (mount_b / name).read_bytes()
        time.sleep(4)
        content, status = (mount_b / name).read_bytes(), os.stat(mount_b / name)
        check_condition(content.startswith(b"old") or status.st_mtime > MTIME_S,
                        f"{name}: B reads {content} with st_mtime={status.st_mtime:.0f}, "
                        f"ctime changed: {status.st_ctime_ns != old_ctime_ns}")


run_reproduction(run_steps)
