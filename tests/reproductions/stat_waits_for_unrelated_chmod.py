"""A stat of one file waits for a paused client that holds only another file's grant.

Steps: mount B calls stat on "held", and is paused. One process on mount A truncates "unrelated", and then calls chmod
on "held", which waits for B's lease. Meanwhile another process on A calls stat on "unrelated". The lease is 6 s.
Expected: the stat returns long before the chmod.
--control: another process makes the truncation.
"""
import multiprocessing
import os
import re
import signal
import sys
import time

from harness import check_condition, measure_duration_s, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
MAX_DURATION_S = 2


def stat_beside_blocked_chmod(deployment):
    deployment.initialize_cluster()
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text(re.sub(r"(?m)^lease_ms = .*$", "lease_ms = 6000", path.read_text()))
    deployment.start_servers()
    deployment.wait_for_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_a / "unrelated").write_text("x")
    (mount_a / "held").write_text("x")
    (mount_a / "warm-up").write_text("x")
    os.stat(mount_a / "warm-up")
    os.chmod(mount_a / "warm-up", 0o600)
    os.stat(mount_b / "held")
    deployment.mount_processes["b"].send_signal(signal.SIGSTOP)
    is_truncated = multiprocessing.Event()

    def truncate_and_chmod():
        if IS_CONTROL:
            start_process(os.truncate, mount_a / "unrelated", 0)()
        else:
            os.truncate(mount_a / "unrelated", 0)
        is_truncated.set()
        return measure_duration_s(os.chmod, mount_a / "held", 0o600)

    wait_for_chmod = start_process(truncate_and_chmod)
    is_truncated.wait(30)
    time.sleep(0.5)
    stat_duration_s = measure_duration_s(os.stat, mount_a / "unrelated")
    chmod_duration_s = wait_for_chmod()
    deployment.mount_processes["b"].send_signal(signal.SIGCONT)
    if chmod_duration_s < MAX_DURATION_S + 1:
        raise RuntimeError(f"the chmod took only {chmod_duration_s:.2f} s")
    check_condition(stat_duration_s < MAX_DURATION_S,
                    f"the stat of another file took {stat_duration_s:.2f} s, and the chmod {chmod_duration_s:.2f} s")


run_reproduction(stat_beside_blocked_chmod)
