"""Idle waiters for one file's range locks stall all servers in turn.

1. Start 3 servers, and create /records and 64 unrelated files.
2. In one session of uid 1000, 30,000 owners each lock one byte of /records, and 30,000 others wait for the last
   of these bytes. That is within the limits of 65,536 ranges and 32,768 calls. The session then only renews.
3. For 45 s, another user calls chmod on the 64 unrelated files.

Expected: no chmod takes over 3 s, and at most one takes over 1 s. Lock calls may be refused with ENOLCK.
With --control, the same number of owners wait for the first byte, whose holder the server's linear search finds first.
"""
import os
import subprocess
import sys
import time

from harness import check_condition, create_probe_files, measure_duration_s, run_reproduction

OWNER_COUNT = int(os.environ.get("OWNER_COUNT", 30000))


def run_waiters(deployment):
    program = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    with deployment.open_client() as client:
        client.create("/records", 0o666)
        inodes = create_probe_files(client)
    awaited_offset = 0 if "--control" in sys.argv else OWNER_COUNT - 1
    locker = subprocess.Popen([program, deployment.config_path, str(OWNER_COUNT), str(awaited_offset)],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print(locker.stdout.readline().strip())
    time.sleep(3)
    durations_s = []
    end_time = time.monotonic() + 45
    with deployment.open_client(timeout=20) as client:
        while time.monotonic() < end_time:
            durations_s.append(measure_duration_s(client.chmod_many, inodes, 0o644))
            time.sleep(0.2)
    print("times that each server logged a stalled event loop:",
          [(directory / "server.log").read_text().count("loop is stalled")
           for directory in deployment.server_directories])
    slow_durations_s = [round(duration_s, 1) for duration_s in durations_s if duration_s > 1]
    check_condition(max(durations_s) <= 3 and len(slow_durations_s) <= 1,
                    f"of {len(durations_s)} chmod batches of unrelated files, these took over 1 s: {slow_durations_s}")


run_reproduction(run_waiters)
