"""A session keeps answering from its cache for the handle of a directory that rmdir has removed.

1. A root session stats the absent name (directory, "done") until it is cached, as a worker that polls does.
2. Another session removes the directory, and is acknowledged.
3. For 5 s, the first session stats (directory, "done"), and the directory's handle itself.

Expected: every call after the rmdir gives ESTALE, as it does in a session without a cache.
With --control, step 1 is left out.
"""
import sys
import time

from harness import capture_result, check_condition, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster()
    with deployment.open_client() as poller, deployment.open_client() as remover:
        directory = remover.mkdir("/run1")
        for _ in range(0 if "--control" in sys.argv else 20):
            capture_result(poller.stat, (directory, "done"))
            time.sleep(0.02)
        remover.rmdir("/run1")
        results = []
        for _ in range(10):
            results.append((capture_result(poller.stat, directory), capture_result(poller.stat, (directory, "done")),
                            capture_result(remover.stat, (directory, "done"))))
            time.sleep(0.5)
        print("(poller: handle, poller: name, other session: name) every 0.5 s:", *results)
        wrong_count = sum(result != ("ESTALE",) * 3 for result in results)
        check_condition(wrong_count == 0,
                        f"{wrong_count} of 10 probes after the rmdir did not give ESTALE: {results[-1]}")


run_reproduction(run_scenario)
