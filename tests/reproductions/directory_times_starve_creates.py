"""Queued set_times calls on a split directory block another user's creates in it for many seconds.

Steps: /out has 64 fragments. uid 1000 sends 30,000 set_times calls on /out at once from 64 sessions, as `touch /out` by
each worker of a job does. Meanwhile root creates a file in /out every 10 ms.
Expected: no create takes over 3 s, because a light user's calls overtake a heavy user's. The set_times calls may fail.
With --control, the set_times calls go to a file in /out.
"""
import subprocess
import sys

from harness import check_condition, run_reproduction

CALL_COUNT = 30000
TARGET_PATH = "/out/marker" if "--control" in sys.argv else "/out"


def send_set_times_calls(deployment):
    executable_path = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    output = subprocess.check_output([executable_path, deployment.config_path, str(CALL_COUNT), TARGET_PATH])
    failure_count, max_create_s = map(float, output.split())
    print(f"{failure_count:.0f} of {CALL_COUNT} set_times calls failed")
    check_condition(max_create_s <= 3, f"the longest create in /out took {max_create_s} s")


run_reproduction(send_set_times_calls)
