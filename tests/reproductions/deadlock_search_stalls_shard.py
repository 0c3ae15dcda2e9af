"""The search for deadlocks takes time quadratic in the idle waiters of a file, and saturates its shard's loop.

Steps: 8,000 owners each lock one byte of /records with is_open, as mounts do, and then wait for byte 0. There is no
cycle. For 20 s, another session calls chmod on 64 unrelated files.
Expected: the servers use under 0.35 cores in all, as for waiters that do not search.
With --control, the locks lack is_open, so no search runs.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

from harness import check_condition, create_probe_files, measure_duration_s, run_reproduction

OWNER_COUNT = 8000


def read_cpu_time_s(processes):
    rows = [Path(f"/proc/{process.pid}/stat").read_text().split() for process in processes]
    return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")


def run_waiters(deployment):
    program = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    with deployment.open_client() as client:
        client.create("/records", 0o666)
        inodes = create_probe_files(client)
        is_open = "--control" not in sys.argv
        locker = subprocess.Popen([program, deployment.config_path, str(OWNER_COUNT), str(int(is_open))],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        print(locker.stdout.readline().strip())
        time.sleep(5)
        servers = deployment.server_processes.values()
        start_time, start_cpu_time_s = time.monotonic(), read_cpu_time_s(servers)
        durations_s = []
        while time.monotonic() < start_time + 20:
            durations_s.append(measure_duration_s(client.chmod_many, inodes, 0o644))
            time.sleep(0.2)
        core_count = (read_cpu_time_s(servers) - start_cpu_time_s) / (time.monotonic() - start_time)
    check_condition(core_count < 0.35,
                    f"the servers used {core_count:.2f} cores; unrelated chmods took up to {max(durations_s):.2f} s")


run_reproduction(run_waiters)
