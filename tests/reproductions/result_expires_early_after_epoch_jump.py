"""After two restarts of a cluster that had been idle, a stored result expires after 8 minutes instead of 15.

It takes 16 minutes, because the idle time is the trigger.
1. A session only reads for 465 s. All servers stop while its create is in flight, and restart. The create succeeds.
2. Another session's create times out, and has applied. It keeps the error.
3. The servers restart again.
4. 480 s after step 2, the second session resends its create.

Expected: the resend returns the first result. With --control, there is one mutation just before the first restart.
"""
import signal
import sys
import threading
import time

from harness import capture_result, check_condition, fieldlock, run_reproduction


def restart_servers(deployment):
    deployment.stop_servers(signal_number=signal.SIGKILL)
    deployment.start_servers()


def make_applied_unknown_create(client, observer):
    for index in range(5000):
        client.stat("/out")
        try:
            client.with_timeout(0.001 * (1 + index % 3)).create(f"/out/f{index}")
        except fieldlock.RetryError:
            pass
        except fieldlock.UnknownOutcomeError as error:
            time.sleep(0.2)
            inode = capture_result(lambda: observer.stat(f"/out/f{index}").st_ino)
            if inode != "ENOENT":
                return error, inode
    raise RuntimeError("no create was both unknown and applied")


def run_scenario(deployment):
    deployment.start_cluster(session_loops=0, shard_loops=0)
    with deployment.open_client() as client, deployment.open_client() as other:
        directory = client.mkdir("/out")
        deadline = time.monotonic() + 465
        while time.monotonic() < deadline:
            client.stat(directory)
            time.sleep(1)
        if "--control" in sys.argv:
            client.create("/recent")
        for process in deployment.server_processes.values():
            process.send_signal(signal.SIGSTOP)
        thread = threading.Thread(target=client.create, args=((directory, "in_flight"),))
        thread.start()
        time.sleep(0.1)
        restart_servers(deployment)
        thread.join()
        error, inode = make_applied_unknown_create(other, client)
        start_time = time.monotonic()
        restart_servers(deployment)
        time.sleep(480)
        try:
            result = other.resend(error)
        except OSError as resend_error:
            result = f"{type(resend_error).__name__}: {resend_error}"
        check_condition(result == inode,
                        f"the create made inode {inode}; {time.monotonic() - start_time:.0f} s later, its resend gave "
                        f"{result}")


run_reproduction(run_scenario, timeout_s=1100)
