"""After a rename or rmdir races with another mount's rename, a directory with files appears empty on the mount.

Steps: a process on mount A has current/result open. At the same moment, mount B renames current to archive, and A
renames next onto current. The "rmdir" case has B exchange current with the empty directory archive while A calls rmdir
on current. If both calls succeed, list archive on A, read archive/result and create a file there, 3 s later.
Expected: A sees what B sees. --control starts A's call after B's has returned.
"""
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from harness import LIBC, capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
TRIAL_COUNT = 100
AT_FDCWD = -100
RENAME_EXCHANGE = 2


def exchange_names(first, second):
    assert LIBC.renameat2(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE) == 0


def run_race(executor, case, directory_a, directory_b):
    """Returns whether the call on A succeeded, so that archive is the former current."""
    future = executor.submit(os.rename if case == "rename" else exchange_names,
                             directory_b / "current", directory_b / "archive")
    if IS_CONTROL:
        future.result()
    time.sleep(random.random() * 0.002)
    if case == "rename":
        error = capture_result(os.rename, directory_a / "next", directory_a / "current")
    else:
        error = capture_result(os.rmdir, directory_a / "current")
    future.result()
    return error is None


def describe_directory(path):
    return (capture_result(os.listdir, path), capture_result((path / "result").read_bytes),
            capture_result((path / "new").touch))


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    executor = ThreadPoolExecutor()
    for case in ("rename", "rmdir"):
        observation = None
        for index in range(TRIAL_COUNT):
            directory_a, directory_b = mount_a / f"{case}-{index}", mount_b / f"{case}-{index}"
            for name in ("current", "next", "archive"):
                (directory_b / name).mkdir(parents=True)
            (directory_b / "current/result").write_bytes(b"data")
            with open(directory_a / "current/result", "rb"):
                if (run_race(executor, case, directory_a, directory_b)
                        and capture_result(os.listdir, directory_a / "archive") != ["result"]):
                    time.sleep(3)
                    observation = (f"in trial {index}, (listdir, read, create) in archive give "
                                   f"{describe_directory(directory_a / 'archive')} on A, and "
                                   f"{describe_directory(directory_b / 'archive')} on B")
                    break
        check_condition(not observation, f"{case}: {observation or 'A listed the file in each trial'}")


run_reproduction(run_steps)
