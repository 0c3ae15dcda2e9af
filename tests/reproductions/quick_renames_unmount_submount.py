"""Renames of a directory in quick succession on another mount unmount what is mounted beneath it.

Steps: mount a tmpfs on job/scratch in mount B. For at most 20 s, mount A renames job to job.old and back, while a
process on B calls stat on both names. Both mounts are run by root, in one mount namespace.
Expected: the tmpfs stays mounted. --control waits for 0.5 s after each rename.
"""
import multiprocessing
import os
import sys
import time
from pathlib import Path

from harness import LIBC, capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 20
NAMES = ("job", "job.old")


def has_submount():
    return "/scratch " in Path("/proc/self/mountinfo").read_text()


def stat_names(mount, is_done):
    while not is_done.is_set():
        for name in NAMES:
            capture_result(os.stat, mount / name)


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_b / "job/scratch").mkdir(parents=True)
    if LIBC.mount(b"tmpfs", bytes(mount_b / "job/scratch"), b"tmpfs", 0, None) != 0:
        raise RuntimeError("cannot mount a tmpfs on job/scratch")
    is_done = multiprocessing.Event()
    wait_for_reader = start_process(stat_names, mount_b, is_done)
    deadline = time.monotonic() + DURATION_S
    rename_count = 0
    while has_submount() and time.monotonic() < deadline:
        os.rename(mount_a / NAMES[rename_count % 2], mount_a / NAMES[1 - rename_count % 2])
        rename_count += 1
        time.sleep(0.5 if IS_CONTROL else 0)
    is_done.set()
    wait_for_reader()
    check_condition(has_submount(), f"after {rename_count} renames the tmpfs is mounted: {has_submount()}")


run_reproduction(run_steps)
