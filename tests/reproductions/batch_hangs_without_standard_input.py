"""`fieldlock batch` with a closed standard input never exits.

Steps: run `fieldlock batch <&-`, and wait 40 s, which exceeds the default timeout.
Expected (CLI-4, CLI-1): it exits with 0 as at the end of input, or with 1 and a message. --control reads /dev/null.
"""
import os
import subprocess
import sys
from harness import CLI, capture_result, check_condition, run_reproduction, wait_until

REDIRECTION = "</dev/null" if "--control" in sys.argv else "<&-"


def run_steps(deployment):
    deployment.start_cluster()
    process = subprocess.Popen(["sh", "-c", f'exec "$0" batch {REDIRECTION}', CLI])
    has_exited = wait_until(lambda: process.poll() is not None, 40)
    check_condition(has_exited, f"exit code: {process.returncode}; "
                                f"descriptor 0: {capture_result(os.readlink, f'/proc/{process.pid}/fd/0')}")


run_reproduction(run_steps)
