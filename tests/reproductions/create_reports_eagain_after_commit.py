"""open(O_CREAT | O_EXCL) fails with EAGAIN, which promises that nothing happened, although it has created the file.

Steps: start a mount with a timeout of 200 ms. Eight processes
create files with unique names. All servers are paused for 0.4 s, about once a second, for 40 s.
Expected: no name exists whose open failed with EAGAIN.
"""
import os
import random
import signal
import time

from harness import capture_result, check_condition, run_reproduction, start_process

PROCESS_COUNT = 8
DURATION_S = 40


def create_files(directory, deadline):
    """Returns the names whose open failed with EAGAIN."""
    refused_names = set()
    index = 0
    while time.monotonic() < deadline:
        index += 1
        result = capture_result(os.open, directory / str(index), os.O_CREAT | os.O_EXCL | os.O_WRONLY)
        if result == "EAGAIN":
            refused_names.add(str(index))
        elif isinstance(result, int):
            capture_result(os.close, result)
    return refused_names


def create_beside_pauses(deployment):
    deployment.start_cluster()
    mount_b, mount_a = deployment.start_mount("b"), deployment.start_mount("a", timeout_ms=200)
    directory_names = [str(index) for index in range(PROCESS_COUNT)]
    for name in directory_names:
        (mount_b / name).mkdir()
    deadline = time.monotonic() + DURATION_S
    waiters = [start_process(create_files, mount_a / name, deadline) for name in directory_names]
    while time.monotonic() < deadline:
        for signal_number, duration_s in ((signal.SIGSTOP, 0.4), (signal.SIGCONT, random.uniform(0.4, 0.7))):
            for process in deployment.server_processes.values():
                process.send_signal(signal_number)
            time.sleep(duration_s)
    refused_names = [wait() for wait in waiters]
    existing_count = sum(len(names & set(os.listdir(mount_b / directory_name)))
                         for directory_name, names in zip(directory_names, refused_names))
    check_condition(existing_count == 0,
                    f"{existing_count} of {sum(map(len, refused_names))} opens that failed with EAGAIN created their "
                    "file")


run_reproduction(create_beside_pauses)
