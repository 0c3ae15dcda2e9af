"""After a chmod of a file that another mount keeps writing, stat and open of it hang, and then fail with EAGAIN.

Steps: three processes on mount B append to a log without a pause. It is also open on mount A, as by `tail -f`. Its
mode is changed. It is then stated and opened through A. No fault is injected.
Expected: all calls succeed, with at most ten times as many calls to the cluster as the same ones need without a chmod.
--control leaves out the chmod.
"""
import os
import re
import sys

from harness import capture_result, check_condition, run_reproduction, start_process, wait_until

IS_CONTROL = "--control" in sys.argv
MAX_CALL_RATIO = 10


def append_lines(path, stop_path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not stop_path.exists():
        os.write(descriptor, b"a line\n")
    os.close(descriptor)


def stat_file(path):
    os.stat(path)


def open_file(path):
    os.close(os.open(path, os.O_RDONLY))


def count_cluster_calls(deployment):
    counts = re.findall(r"session\.calls\W+(\d+)", deployment.run_cli("cluster", "status", "--counters").stdout)
    assert counts
    return sum(map(int, counts))


def measure_call_count(deployment, call, path):
    initial_count = count_cluster_calls(deployment)
    result = capture_result(call, path) or "ok"
    check_condition(result == "ok", f"{call.__name__} returned {result}")
    return count_cluster_calls(deployment) - initial_count


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = (deployment.start_mount(name, timeout_ms=60_000) for name in "ab")
    (mount_b / "log").touch()
    reader = os.open(mount_a / "log", os.O_RDONLY)
    stop_path = deployment.root / "stop"
    writers = [start_process(append_lines, mount_b / "log", stop_path) for _ in range(3)]
    assert wait_until(lambda: os.fstat(reader).st_size > 0, 30)
    baseline_call_count = call_count = 0
    for call, mode in [(stat_file, 0o664), (open_file, 0o640)] * 3:
        baseline_call_count += measure_call_count(deployment, call, mount_a / "log")
        if not IS_CONTROL:
            (mount_b / "log").chmod(mode)
        call_count += measure_call_count(deployment, call, mount_a / "log")
    check_condition(call_count <= MAX_CALL_RATIO * baseline_call_count,
                    f"{call_count} calls to the cluster followed the chmods, and {baseline_call_count} preceded them")
    stop_path.touch()
    for wait in writers:
        wait()


run_reproduction(run_steps)
