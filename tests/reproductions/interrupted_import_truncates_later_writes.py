"""CLI-11, CORE-19: calls of an interrupted import apply after its resume, and truncate fsynced writes.

1. The session server of an import is paused. The import stalls, and is ended with SIGINT (Ctrl-C).
2. `import --resume` completes the tree through the other servers, and exits with 0.
3. A mount appends to the files that were empty after step 1, and calls fsync.
4. The paused server continues, less than 30 s (the import's timeout) after step 1.

Expected: the appended bytes stay, because the caller of the requests in that server's socket is long gone.
With --control, the server continues before step 2.
"""
import os
import re
import signal
import subprocess
import sys
import time

from harness import BASE_PORT, CLI, MissedRaceError, capture_result, check_condition, pause_when, run_reproduction

IS_CONTROL = "--control" in sys.argv
ATTEMPT_COUNT = 8


def find_session_server(pid):
    lines = subprocess.check_output(["ss", "-tnpH"], text=True).splitlines()
    ports = [int(re.search(r":(\d+)$", line.split()[4])[1]) for line in lines if f"pid={pid}," in line]
    return (ports[0] - BASE_PORT) // 3


def count_truncated_files(deployment, client, source, copy):
    path = f"/{copy.name}"
    arguments = ["import", "-q", "--data-directory", deployment.data_directory, source, path]
    process = subprocess.Popen([CLI, *arguments])
    pause_when(process, lambda: client.access(path, os.F_OK) and len(client.listdir(path)) > 4)
    time.sleep(0.2)
    server = deployment.server_processes[find_session_server(process.pid)]
    server.send_signal(signal.SIGSTOP)
    process.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    process.send_signal(signal.SIGINT)
    process.wait()
    names = [name for name in os.listdir(copy) if (copy / name).stat().st_size == 0]
    if IS_CONTROL:
        server.send_signal(signal.SIGCONT)
        time.sleep(2)
    deployment.run_cli(*arguments, "--resume")
    for name in names:
        with open(copy / name, "ab", buffering=0) as file:
            file.write(b", appended")
            os.fsync(file.fileno())
    server.send_signal(signal.SIGCONT)
    time.sleep(2)
    deployment.wait_for_cluster()
    results = [capture_result((copy / name).read_bytes) for name in names]
    wrong_results = [result for result in results if result != b"imported, appended"]
    check_condition(not wrong_results,
                    f"{len(wrong_results)} of {len(names)} appended files differ: {set(wrong_results)}")
    return len(wrong_results), len(names)


def run_scenario(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("mount")
    source = deployment.root / "source"
    source.mkdir()
    for index in range(300):
        (source / f"file-{index}").write_bytes(b"imported")
    total_appended_count = 0
    with deployment.open_client() as client:
        for attempt in range(ATTEMPT_COUNT):
            truncated_count, appended_count = count_truncated_files(deployment, client, source,
                                                                    mount_path / f"copy-{attempt}")
            total_appended_count += appended_count
            if truncated_count:
                return
    if not total_appended_count:
        raise MissedRaceError("no import was interrupted between a create and its set_size")


run_reproduction(run_scenario)
