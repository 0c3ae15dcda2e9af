"""A user can make a file whose removal stalls every server, and never commits.

1. Start 3 servers, and issue a single-user certificate for uid 1000.
2. With it, create /scratch/file and send 6 million SetSize calls with the step write_lock::ReserveGeneration of the
   public header. The user then exits.
3. Root unlinks the file, with a timeout of 20 s. Meanwhile another session calls chmod on 64 unrelated files.

Expected: the unlink succeeds, and no chmod takes over 3 s. The reservations may be refused.
With --control, the calls of step 2 have the step ClearPrivileges.
"""
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from harness import (capture_result, check_condition, create_probe_files, measure_duration_s, run_reproduction,
                     start_process)

CALL_COUNT = int(os.environ.get("CALL_COUNT", 6_000_000))


def read_peak_mib(process):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


def run_removal(deployment):
    program = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    user_config_path = deployment.root / "user.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                       "--name", "user", "--uid", 1000, "--gid", 1000, "--output", user_config_path)
    with deployment.open_client() as client:
        client.mkdir("/scratch", 0o1777)
        inodes = create_probe_files(client)
    step = "clear" if "--control" in sys.argv else "reserve"
    subprocess.run([program, user_config_path, str(CALL_COUNT), step], check=True)

    def unlink_file():
        with deployment.open_client(timeout=20) as client:
            return capture_result(client.unlink, "/scratch/file")

    wait_for_unlink = start_process(unlink_file)
    durations_s = []
    end_time = time.monotonic() + 20
    with deployment.open_client(timeout=15) as client:
        while time.monotonic() < end_time:
            durations_s.append(measure_duration_s(client.chmod_many, inodes, 0o644))
            time.sleep(0.2)
    unlink_error = wait_for_unlink()
    check_condition(not deployment.list_server_exits(), f"server exits: {deployment.list_server_exits()}")
    print("peak resident MiB:", [read_peak_mib(process) for process in deployment.server_processes.values()])
    check_condition(unlink_error is None, f"the error of unlink is {unlink_error}")
    slow_durations_s = [round(duration_s, 1) for duration_s in durations_s if duration_s > 1]
    check_condition(max(durations_s) <= 3, f"chmod batches of unrelated files that took over 1 s: {slow_durations_s}")


run_reproduction(run_removal)
