"""After a chmod has returned on mount B, mount A still checks a call against the old mode.

Steps: root alternates chmod through mount B between a closed and an open mode. After each chmod has returned, a process
of uid 1002 makes one call on mount A. No chmod overlaps that call. Another process uses the same inode on A:
- directory: modes 0700 and 0755. The call reads "file" by a relative path, from that directory as its working
directory.
  The other process calls stat on "file" in a loop, at nice 19 on the same core.
- written file: modes 0600 and 0644. The calls are open for reading, and access(R_OK), by the absolute path. The other
  process overwrites one byte of the file in a loop.
Expected: each call fails after the closed mode, and succeeds after the open mode.
--control: the other process is left out.
"""
import collections
import errno
import multiprocessing
import os
import random
import sys
import time
from pathlib import Path

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 15


def switch_user(uid):
    os.setgroups([])
    os.setgid(uid)
    os.setuid(uid)


def check_access(path):
    if not os.access(path, os.R_OK):
        raise PermissionError(errno.EACCES, "access(R_OK) failed")


def count_results(description, path_b, modes, working_directory, call, run_other_process):
    """modes has the open mode and the closed mode."""
    requested, completed, is_stopped = (multiprocessing.RawValue("i", 0) for _ in range(3))
    core = random.choice(sorted(os.sched_getaffinity(0)))

    def change_modes():
        while not is_stopped.value:
            if (sequence := requested.value) == completed.value:
                time.sleep(0.0003)
                continue
            os.chmod(path_b, modes[sequence % 2])
            completed.value = sequence

    def make_calls():
        os.chdir(working_directory)
        os.sched_setaffinity(0, {core})
        switch_user(1002)
        counts = collections.Counter()
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            requested.value += 1
            while completed.value != requested.value:
                pass
            result = capture_result(call)
            counts[requested.value % 2, result if isinstance(result, str) else "ok"] += 1
            time.sleep(random.random() * 0.0005)
        return counts

    waiters = [start_process(change_modes)]
    if not IS_CONTROL:
        waiters.append(start_process(run_other_process, core, is_stopped))
    counts = start_process(make_calls)()
    is_stopped.value = 1
    for wait in waiters:
        wait()
    check_condition(counts[1, "ok"] + counts[0, "EACCES"] == 0,
                    f"{description}: of {counts.total()} calls, {counts[1, 'ok']} succeeded after chmod {modes[1]:o} "
                    f"and {counts[0, 'EACCES']} gave EACCES after chmod {modes[0]:o}")


def check_modes(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_a / "directory").mkdir()
    (mount_a / "directory/file").write_text("secret")
    (mount_a / "log").write_text("x")
    os.chown(mount_a / "log", 1001, 1001)
    directory = os.open(mount_a / "directory", os.O_RDONLY)

    def stat_repeatedly(core, is_stopped):
        os.chdir(directory)
        os.sched_setaffinity(0, {core})
        os.nice(19)
        switch_user(1001)
        while not is_stopped.value:
            capture_result(os.stat, "file")

    def write_repeatedly(_, is_stopped):
        switch_user(1001)
        descriptor = os.open(mount_a / "log", os.O_WRONLY)
        while not is_stopped.value:
            os.pwrite(descriptor, b"x", 0)

    count_results("read in the directory", mount_b / "directory", (0o755, 0o700), directory,
                  Path("file").read_bytes, stat_repeatedly)
    count_results("open of the written file", mount_b / "log", (0o644, 0o600), "/",
                  lambda: os.close(os.open(mount_a / "log", os.O_RDONLY)), write_repeatedly)
    count_results("access of the written file", mount_b / "log", (0o644, 0o600), "/",
                  lambda: check_access(mount_a / "log"), write_repeatedly)


run_reproduction(check_modes)
