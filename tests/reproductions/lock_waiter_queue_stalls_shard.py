"""Draining many writers that waited for one explicit lock takes quadratic time, and stalls one server after another.

Steps: a client takes an explicit lock on /d/shared and exits without releasing it. 64 sessions then send 30,000
truncates of that file at once, with the default timeout of 30 s. That is below every documented limit. Meanwhile
another user calls chmod on /d/other every 10 ms.
Expected: the lock breaks after one lease (1.5 s), all writes succeed within 10 s, and no chmod takes over 1.5 s.
With --control the file is not locked.
"""
import os
import subprocess
import sys
import time
from harness import CLI, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
WRITE_COUNT = int(os.environ.get("WRITE_COUNT", "30000"))


def write_behind_lock(deployment):
    executable_path = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    with deployment.open_client() as client:
        client.mkdir("/d")
        client.create("/d/shared", 0o666)
        client.create("/d/other")
    if not IS_CONTROL:
        batch = subprocess.Popen([CLI, "batch"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        print('{"op": "lock", "path": "/d/shared"}', file=batch.stdin, flush=True)
        if '"ok"' not in batch.stdout.readline():
            raise RuntimeError("the lock on /d/shared failed")
        batch.kill()
        batch.wait()
    time.sleep(2)
    output = subprocess.check_output([executable_path, deployment.config_path, str(WRITE_COUNT)], text=True)
    duration_s, failure_count, max_bystander_s = map(float, output.split())
    logs = [(directory / "server.log").read_text() for directory in deployment.server_directories]
    print("'an event loop is stalled' in each server's log:", *(log.count("loop is stalled") for log in logs))
    check_condition(duration_s <= 10 and failure_count == 0,
                    f"{WRITE_COUNT} writes took {duration_s} s, and {failure_count:.0f} of them failed")
    check_condition(max_bystander_s <= 1.5, f"the longest chmod of another file took {max_bystander_s} s")


run_reproduction(write_behind_lock)
