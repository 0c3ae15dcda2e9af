"""One user's mkdir calls with 1,024 fragments stall the event loops of all servers.

Steps: uid 1000 sends 30,000 mkdir calls with fragment_count 1,024 at once from 64 sessions, which is within every
documented limit. Meanwhile root creates a file in an unrelated directory every 10 ms.
Expected: no create takes over 4 s. The mkdir calls may fail.
With --control, the calls request no layout.
"""
import subprocess
import sys

from harness import check_condition, run_reproduction

CALL_COUNT = 30000
FRAGMENT_COUNT = 0 if "--control" in sys.argv else 1024


def send_mkdir_calls(deployment):
    executable_path = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    output = subprocess.check_output([executable_path, deployment.config_path, str(CALL_COUNT), str(FRAGMENT_COUNT)])
    failure_count, max_create_s = map(float, output.split())
    logs = [(directory / "server.log").read_text() for directory in deployment.server_directories]
    print(f"{failure_count:.0f} of {CALL_COUNT} mkdir calls failed")
    print("'an event loop is stalled' in each server's log:", *(log.count("loop is stalled") for log in logs))
    check_condition(max_create_s <= 4, f"the longest create in another directory took {max_create_s} s")


run_reproduction(send_mkdir_calls)
