"""LIB-13: `resend` raises EINVAL for the UnknownOutcomeError of a Python `flock` block.

Steps: pause the servers inside a `flock` block with a timeout of 5 s, so that its unlock is not answered. Resume them,
and pass the error to `resend`, as python.md advises for each UnknownOutcomeError.
Expected: `resend` succeeds. With --control, the block is one of `lock`.
"""
import signal
import sys

from harness import MissedRaceError, capture_result, check_condition, fieldlock, run_reproduction


def signal_servers(deployment, signal_number):
    for process in deployment.server_processes.values():
        process.send_signal(signal_number)


def run_scenario(deployment):
    deployment.start_cluster()
    client = deployment.open_client()
    client.create("/file")
    view = client.with_timeout(5)
    try:
        with view.lock("/file") if "--control" in sys.argv else view.flock("/file"):
            signal_servers(deployment, signal.SIGSTOP)
    except fieldlock.UnknownOutcomeError as error:
        signal_servers(deployment, signal.SIGCONT)
        result = capture_result(client.resend, error)
        return check_condition(result is None, f"resend gives {result}")
    raise MissedRaceError("the unlock was answered")


run_reproduction(run_scenario)
