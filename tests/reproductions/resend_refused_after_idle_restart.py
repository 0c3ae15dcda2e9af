"""After a power loss of a cluster that had no mutation for over 8 minutes, a mutation in flight cannot be resent.

It takes 10 minutes, because the idle time is the trigger.
1. A session only reads for 535 s.
2. All servers stop while its create is in flight. They restart at once, with their disks.
3. The library resends the create until its timeout of 30 s.

Expected: the create succeeds once the cluster serves, as a new create of the same session does.
With --control, another session makes one mutation just before step 2.
"""
import re
import signal
import sys
import threading
import time

from harness import capture_result, check_condition, run_reproduction

IDLE_S = 535


def run_scenario(deployment):
    deployment.start_cluster(session_loops=0, shard_loops=0)
    with deployment.open_client() as client, deployment.open_client() as other:
        directory = client.mkdir("/out")
        for _ in range(IDLE_S):
            client.stat(directory)
            time.sleep(1)
        if "--control" in sys.argv:
            other.create("/recent")
        for process in deployment.server_processes.values():
            process.send_signal(signal.SIGSTOP)
        errors = []

        def create_file():
            try:
                client.create((directory, "in_flight"))
            except OSError as error:
                errors.append(error)

        start_time = time.monotonic()
        thread = threading.Thread(target=create_file)
        thread.start()
        time.sleep(0.1)
        deployment.stop_servers(signal_number=signal.SIGKILL)
        deployment.start_servers()
        client.create((directory, "later"))
        print(f"a new create succeeded after {time.monotonic() - start_time:.1f} s")
        thread.join()
        check_condition(not errors,
                        f"the create in flight ended after {time.monotonic() - start_time:.1f} s with "
                        f"{errors or 'success'}")
        if errors:
            result = capture_result(client.with_timeout(90).resend, errors[0])
            print(f"a further resend gave {result} after {time.monotonic() - start_time:.1f} s")
            print(*re.findall(r"session.future_epoch\D+\d+",
                              deployment.run_cli("cluster", "status", "--counters").stdout))


run_reproduction(run_scenario, timeout_s=720)
