"""A mount that was paused for one lease shows the truncated bytes of an open file that another mount has removed.

Steps: mount A creates a file, syncs 5,000 bytes and is paused. Mount B truncates the file to 12 bytes, reads it and
removes it. A resumes after about 3 s, far within the retention, and reads its descriptor.
Expected: the open file has the 12 bytes that it had at the removal. --control omits the pause.
"""
import os
import signal
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    descriptor = os.open(mount_a / "file", os.O_CREAT | os.O_RDWR)
    os.write(descriptor, b"x" * 5000)
    os.fsync(descriptor)
    if not IS_CONTROL:
        deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    os.truncate(mount_b / "file", 12)
    check_condition((mount_b / "file").read_bytes() == b"x" * 12, "B read 12 bytes after its truncation")
    os.unlink(mount_b / "file")
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    size = os.fstat(descriptor).st_size
    byte_count = len(os.pread(descriptor, 10000, 0))
    check_condition((size, byte_count) == (12, 12), f"A's open file has st_size {size} and {byte_count} readable bytes")


run_reproduction(run_steps)
