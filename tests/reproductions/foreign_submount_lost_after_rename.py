"""A rename on another mount unmounts a file system that only another mount namespace has beneath the directory.

Steps: a process with its own mount namespace, as in a container, mounts a tmpfs on run/scratch of mount A. Mount B
renames run. A process outside that namespace tests on A whether the old name exists.
Expected: the first process reads its file by the new path. With --control, the old name is not tested.
"""
import multiprocessing
import os
import subprocess
import sys

from harness import LIBC, capture_result, check_condition, run_reproduction, start_process

CLONE_NEWNS = 0x20000


def use_submount(mount_point, barrier):
    assert LIBC.unshare(CLONE_NEWNS) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point / "run/scratch"], check=True)
    (mount_point / "run/scratch/file").write_text("result")
    barrier.wait()
    barrier.wait()
    return capture_result((mount_point / "done/scratch/file").read_text)


def check_submount(deployment):
    deployment.start_cluster()
    mount_a, mount_b = (deployment.start_mount(name) for name in "ab")
    (mount_a / "run/scratch").mkdir(parents=True)
    barrier = multiprocessing.Barrier(2)
    wait_for_result = start_process(use_submount, mount_a, barrier)
    barrier.wait()
    os.rename(mount_b / "run", mount_b / "done")
    if "--control" not in sys.argv:
        errors = [capture_result(os.stat, mount_a / "run") for _ in range(2)]
        check_condition(errors in (["EINTR", "ENOENT"], ["ENOENT", "ENOENT"]), f"stats of the old name gave {errors}")
    barrier.wait()
    result = wait_for_result()
    check_condition(result == "result", f"reading done/scratch/file gave {result!r}")


run_reproduction(check_submount)
