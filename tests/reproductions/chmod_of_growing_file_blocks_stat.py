"""After a chmod of a file that another mount keeps writing, stat and open of it hang, and then fail with EAGAIN.

Steps: three processes on mount B append to a log without a pause. It is also open on mount A, as by `tail -f`. Its
mode is changed. It is then stated and opened through A. No fault is injected.
Expected: all calls succeed, well within the mount's timeout. --control leaves out the chmod.
"""
import os
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process, wait_until

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 10


def append_lines(path, stop_path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not stop_path.exists():
        os.write(descriptor, b"a line\n")
    os.close(descriptor)


def stat_file(path):
    os.stat(path)


def open_file(path):
    os.close(os.open(path, os.O_RDONLY))


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = (deployment.start_mount(name, timeout_ms=TIMEOUT_S * 1000) for name in "ab")
    (mount_b / "log").touch()
    reader = os.open(mount_a / "log", os.O_RDONLY)
    stop_path = deployment.root / "stop"
    writers = [start_process(append_lines, mount_b / "log", stop_path) for _ in range(3)]
    assert wait_until(lambda: os.fstat(reader).st_size > 0, 30)
    for call, mode in [(stat_file, 0o664), (open_file, 0o640)] * 3:
        if not IS_CONTROL:
            (mount_b / "log").chmod(mode)
        start_time = time.monotonic()
        result = capture_result(call, mount_a / "log") or "ok"
        duration_s = time.monotonic() - start_time
        check_condition(result == "ok" and duration_s < TIMEOUT_S / 2,
                        f"{call.__name__} returned {result} after {duration_s:.1f} s")
    stop_path.touch()
    for wait in writers:
        wait()


run_reproduction(run_steps)
