"""After one burst of concurrent calls, a mount's idle threads keep descriptors for good, and a single copy fails with
EMFILE.

Steps: lower the mount's RLIMIT_NOFILE to 128. Start 400 processes that each make and remove directories in a directory
of their own, and pause the servers for 1 s three times meanwhile. No file is opened. After all have exited, wait 5 s
and copy a file, 10 times.
Expected (P10): with no file open, the copies succeed. --control starts 20 processes.
"""
import os
import resource
import shutil
import signal
import sys
import time
from pathlib import Path

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def change_directories(directory, end_time):
    while time.monotonic() < end_time:
        capture_result(os.mkdir, directory / "child")
        capture_result(os.rmdir, directory / "child")
        time.sleep(0.2)


def run_steps(deployment):
    deployment.start_cluster()
    mount = deployment.start_mount("a")
    pid = deployment.mount_processes["a"].pid
    (mount / "input").write_bytes(b"input")
    directories = [mount / str(index) for index in range(20 if IS_CONTROL else 400)]
    deployment.open_client().mkdir_many([f"/{directory.name}" for directory in directories])
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (128, 128))
    end_time = time.monotonic() + 15
    child_pids = []
    for directory in directories:
        if (child_pid := os.fork()) == 0:
            change_directories(directory, end_time)
            os._exit(0)
        child_pids.append(child_pid)
    for _ in range(3):
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for process in deployment.server_processes.values():
                process.send_signal(signal_number)
            time.sleep(1)
    for child_pid in child_pids:
        os.waitpid(child_pid, 0)
    time.sleep(5)
    targets = [str(capture_result(os.readlink, path)) for path in Path(f"/proc/{pid}/fd").iterdir()]
    print(f"the idle mount has {len(targets)} descriptors, {sum(target.startswith('/proc/') for target in targets)} in "
          "/proc")
    results = [capture_result(shutil.copyfile, mount / "input", mount / f"copy{index}") for index in range(10)]
    errors = [result for result in results if isinstance(result, str)]
    check_condition(not errors, f"{len(errors)} of 10 copies failed: {set(errors)}")


run_reproduction(run_steps)
