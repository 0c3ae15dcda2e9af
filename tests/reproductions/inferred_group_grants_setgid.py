"""A caller outside the mount's PID namespace sets the setgid bit for a group of which it is no member.

Steps: mount A runs in its own PID namespace. The owner of an executable, who is in group 2000 only, keeps calling
fchmod(02755) on A, and another process keeps calling stat there. Root on mount B changes the file's group between
2000 and 3000.
Expected: the file never has both group 3000 and the setgid bit. A chown clears the bit, and so does a chmod by a
caller that is not in the group.
--control runs mount A in the callers' PID namespace.
"""
import multiprocessing
import os
import stat
import subprocess
import sys
import time

from harness import CLI, START_TIMEOUT_S, capture_result, check_condition, is_mounted, run_reproduction
from harness import start_process, wait_until

IS_CONTROL = "--control" in sys.argv
UID, MEMBER_GID, FOREIGN_GID = 1000, 2000, 3000
MAX_ROUND_COUNT = 400
CORE_INDEX = max(os.sched_getaffinity(0))


def interrupt_core(_, is_stopped):
    """Preempts repeat_fchmod, which may be between the kernel's check and its request."""
    os.sched_setaffinity(0, [CORE_INDEX])
    while not is_stopped.value:
        end_time = time.monotonic() + 0.003
        while time.monotonic() < end_time:
            pass
        time.sleep(0.0005)


def repeat_fchmod(path, is_stopped):
    os.sched_setaffinity(0, [CORE_INDEX])
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    os.setgroups([MEMBER_GID])
    os.setgid(UID)
    os.setuid(UID)
    descriptor = os.open(path, os.O_RDONLY)
    while not is_stopped.value:
        capture_result(os.fchmod, descriptor, 0o2755)


def repeat_stat(path, is_stopped):
    while not is_stopped.value:
        os.stat(path)
        time.sleep(0.0002)


def check_setgid_bit(deployment):
    deployment.start_cluster()
    path_b, mount_a = deployment.start_mount("b") / "file", deployment.root / "a"
    mount_a.mkdir()
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    subprocess.Popen([*prefix, CLI, "mount", "--data-directory", deployment.data_directory, mount_a])
    assert wait_until(lambda: is_mounted(mount_a), START_TIMEOUT_S)
    path_b.touch(0o755)
    os.chown(path_b, UID, MEMBER_GID)
    is_stopped = multiprocessing.RawValue("b", False)
    waiters = [start_process(function, mount_a / "file", is_stopped)
               for function in (repeat_fchmod, repeat_stat, interrupt_core)]
    for round_count in range(1, MAX_ROUND_COUNT + 1):
        for gid in (MEMBER_GID, FOREIGN_GID):
            os.chown(path_b, -1, gid)
            time.sleep(0.01)
        status = path_b.stat()
        if status.st_mode & stat.S_ISGID:
            break
    is_stopped.value = True
    for wait in waiters:
        wait()
    check_condition(not status.st_mode & stat.S_ISGID,
                    f"round {round_count}: the file has group {status.st_gid} and mode {status.st_mode & 0o7777:o}")


run_reproduction(check_setgid_bit, timeout_s=200)
