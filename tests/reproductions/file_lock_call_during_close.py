"""A file lock call that a callback starts while its Client is being destroyed uses the freed session.

Steps: for 30 s, open a session, start 50 asynchronous reads whose callbacks each call FileLocks::find_conflict_async,
and destroy the Client 0 to 0.6 ms later. With --control, the callbacks call Client::call_async instead.
Expected: every callback runs once (late calls fail with `retry`), and the program exits with 0.
"""
import subprocess
import sys
import time

from harness import check_condition, run_reproduction


def close_sessions(deployment):
    program = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    deployment.run_cli("create", "/file")
    start_time = time.monotonic()
    exit_code = subprocess.run([program, *sys.argv[1:]], timeout=60).returncode
    check_condition(exit_code == 0, f"the program exited with {exit_code} after {time.monotonic() - start_time:.1f} s")


run_reproduction(close_sessions)
