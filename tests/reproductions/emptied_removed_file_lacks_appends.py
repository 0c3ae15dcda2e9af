"""An open file that was emptied, extended and removed elsewhere stays empty on a mount that was paused for long.

Steps: set the retention to 1 s. Mount A has a log open. Mount B truncates it to 0, and A sees that. A is paused. B
appends with fsync and removes the log. A resumes once the inode is erased.
Expected: the read fails with ESTALE, and does not end early. With --control, A opens the log after the truncation.
"""
import os
import signal
import sys

from harness import capture_result, check_condition, get_inode, run_reproduction, wait_until

CONTENT = b"appended record"


def run_steps(deployment):
    deployment.start_cluster(content_retention_ms=1000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_b / "log").write_bytes(b"old")
    is_control = "--control" in sys.argv
    if is_control:
        os.truncate(mount_b / "log", 0)
    descriptor = os.open(mount_a / "log", os.O_RDONLY)
    if not is_control:
        os.truncate(mount_b / "log", 0)
    assert os.pread(descriptor, 100, 0) == b""
    inode = get_inode(os.fstat(descriptor))
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    with open(mount_b / "log", "ab", buffering=0) as file:
        file.write(CONTENT)
        os.fsync(file.fileno())
    os.unlink(mount_b / "log")
    assert wait_until(lambda: deployment.count_inodes(inode) == 0, 30)
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    content = capture_result(os.pread, descriptor, 100, 0)
    check_condition(content == "ESTALE", f"the read gives {content!r}")


run_reproduction(run_steps)
