"""For callers outside a mount's PID namespace, SIGKILL ends no request, and timeouts add up.

Steps: start a mount with a timeout of 4 s in its own PID namespace, as in a container. Pause all servers. A process
calls stat, and gets SIGKILL after 0.5 s. Then six processes write to one open file at once.
Expected: the killed process exits within 2 s (promised: 0.2 s), and each write ends within three timeouts (promised:
about two). With --control, the mount is in the callers' PID namespace.
"""
import multiprocessing
import os
import signal
import subprocess
import sys
import time

from harness import (CLI, capture_result, check_condition, is_mounted, measure_duration_s, run_reproduction,
                     start_process, wait_until)

TIMEOUT_S = 4
WRITER_COUNT = 6


def start_mount(deployment):
    mount_point = deployment.root / "mount"
    mount_point.mkdir()
    prefix = [] if "--control" in sys.argv else ["unshare", "--pid", "--fork", "--kill-child"]
    subprocess.Popen([*prefix, CLI, "mount", "--timeout-ms", str(TIMEOUT_S * 1000), "--data-directory",
                      deployment.data_directory, mount_point])
    if not wait_until(lambda: is_mounted(mount_point), 30):
        raise RuntimeError("the mount did not start within 30 s")
    return mount_point


def call_during_outage(deployment):
    deployment.start_cluster()
    mount_point = start_mount(deployment)
    (mount_point / "file").touch()
    descriptor = os.open(mount_point / "file", os.O_WRONLY)
    time.sleep(2)
    for process in deployment.server_processes.values():
        process.send_signal(signal.SIGSTOP)
    time.sleep(2)

    process = multiprocessing.get_context("fork").Process(target=capture_result, args=(os.stat, mount_point / "absent"))
    process.start()
    time.sleep(0.5)
    process.kill()
    exit_duration_s = measure_duration_s(process.join)
    check_condition(exit_duration_s < 2, f"the process exited {exit_duration_s:.1f} s after SIGKILL")

    waiters = [start_process(measure_duration_s, capture_result, os.pwrite, descriptor, b"x", 0)
               for _ in range(WRITER_COUNT)]
    durations_s = sorted(round(wait(), 1) for wait in waiters)
    check_condition(durations_s[-1] < 3 * TIMEOUT_S,
                    f"the writes took {durations_s} s, with a timeout of {TIMEOUT_S} s")


run_reproduction(call_during_outage)
