"""A preempted caller applies the reply to its futimens late, and so gives the kernel an old mode back.

Steps: a process on mount A calls futimens on a file in a loop, and another one keeps preempting it. Root on mount B
alternates the file's mode between 0600 and 0644. After each chmod has returned, uid 1000 calls access on A 20 times.
Expected: those calls succeed exactly after 0644. With --control, nothing calls futimens.
"""
import collections
import multiprocessing
import os
import sys
import time

from harness import check_condition, run_reproduction, start_process

DURATION_S = 10
CORE_INDEX = max(os.sched_getaffinity(0))


def interrupt_core(_, is_stopped):
    os.sched_setaffinity(0, [CORE_INDEX])
    while not is_stopped.value:
        end_time = time.monotonic() + 0.01
        while time.monotonic() < end_time:
            pass
        time.sleep(0.0005)


def repeat_futimens(descriptor, is_stopped):
    os.sched_setaffinity(0, [CORE_INDEX])
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while not is_stopped.value and "--control" not in sys.argv:
        os.utime(descriptor)


def alternate_modes(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "file", deployment.start_mount("b") / "file"
    path_b.touch()
    descriptor = os.open(path_a, os.O_RDONLY)
    is_stopped = multiprocessing.RawValue("b", False)
    waiters = [start_process(function, descriptor, is_stopped) for function in (interrupt_core, repeat_futimens)]
    os.setreuid(1000, 0)  # access checks the real uid.
    os.setregid(1000, 0)
    os.setgroups([])
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        for mode in (0o600, 0o644):
            path_b.chmod(mode)
            for _ in range(20):
                counts[os.access(path_a, os.R_OK) == (mode == 0o644)] += 1
    is_stopped.value = True
    for wait in waiters:
        wait()
    check_condition(counts[False] == 0, f"{counts[False]} of {counts.total()} calls used the old mode")


run_reproduction(alternate_modes)
