"""A mutation that times out while an older cluster restarts can never be resent: its result is "no longer stored".

It takes about 17 minutes, because a stored result must have expired once, which takes 15 minutes and has no setting.
Steps:
  1. 20 s after the start, one session creates a file in each of 64 directories, and stays open and idle for 920 s.
  2. Kill all three servers, and start two. They wait for the third. A new session calls create with a timeout of 3 s,
     which gives `unknown` (or `retry`, which is correct). Start the third server, wait until all shards serve, and
resend.
     Step 2 runs three times.
Expected: the resend succeeds, because the mutation is seconds old, and results are kept for about 15 minutes.
With --control the create times out on three paused servers, without a restart.
"""
import signal
import sys
import time
from harness import capture_result, check_condition, create_probe_files, fieldlock, run_reproduction

IS_CONTROL = "--control" in sys.argv
IDLE_DURATION_S = 920


def signal_servers(deployment, signal_number):
    for process in deployment.server_processes.values():
        process.send_signal(signal_number)


def resend_after_outage(deployment, location):
    with deployment.open_client() as client:
        if IS_CONTROL:
            client.stat("/")
            signal_servers(deployment, signal.SIGSTOP)
        else:
            deployment.stop_servers(signal_number=signal.SIGKILL)
            deployment.start_servers(0, 1)
        pending_error = None
        try:
            client.with_timeout(3).create(location)
        except fieldlock.UnknownOutcomeError as error:
            pending_error = error
        except fieldlock.RetryError:
            pass
        if IS_CONTROL:
            signal_servers(deployment, signal.SIGCONT)
        else:
            deployment.start_servers(2)
        deployment.wait_for_cluster()
        if pending_error is None:
            print(f"the create of {location} needs no resend")
            return
        try:
            client.resend(pending_error)
            outcome = "ok"
        except fieldlock.UnknownOutcomeError as error:
            outcome = str(error)
        state = capture_result(lambda: client.stat(location) and "present")
    check_condition(outcome == "ok", f"the resend of the create of {location} returned: {outcome}; the name is {state}")


def resend_in_older_cluster(deployment):
    deployment.start_cluster()
    time.sleep(20)
    with deployment.open_client() as idle_client:
        create_probe_files(idle_client)
        directory = idle_client.stat("/d0").st_ino
        time.sleep(IDLE_DURATION_S)
        with deployment.open_client() as client:
            client.create("/recent")
        for location in ((directory, "by_handle"), "/d1/by_path", "/in_root"):
            resend_after_outage(deployment, location)


run_reproduction(resend_in_older_cluster, timeout_s=IDLE_DURATION_S + 300)
