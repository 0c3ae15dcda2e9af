"""A C++ callback that starts the next asynchronous call overflows the stack when calls complete without a message.

Steps: (1) make 50,000 stats of "/", each from the callback of the previous one; the cache answers them. (2) Start
70,000 creates while the servers are paused for 1 s; each callback makes its call again after `retry`, as the manual
says. With --control, the stats ask for a group that is never cached, and there are 60,000 creates, which is below the
session's limit.
Expected: both programs exit with 0.
"""
import signal
import subprocess
import sys
import time

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def run_call_chains(deployment):
    program = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    exit_code = subprocess.run([program, "uncached_stats" if IS_CONTROL else "cached_stats", "50000"]).returncode
    check_condition(exit_code == 0, f"the chain of stats exited with {exit_code}")
    for process in deployment.server_processes.values():
        process.send_signal(signal.SIGSTOP)
    creator = subprocess.Popen([program, "creates", "60000" if IS_CONTROL else "70000"])
    time.sleep(1)
    for process in deployment.server_processes.values():
        process.send_signal(signal.SIGCONT)
    check_condition(creator.wait() == 0, f"the creates exited with {creator.returncode}")


run_reproduction(run_call_chains)
