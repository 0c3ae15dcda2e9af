"""After 8,192 shared locks of dead clients on an inode, every further shared lock fails with ENOLCK for good.

Steps: 16 processes of `fieldlock batch`, with 512 sessions each, take a shared lock on /reference and are killed. Wait
for 5 s, which is over three leases. A new session then requests a shared lock three times, 2 s apart.
Expected: the first request waits for one lease, breaks the oldest locks and succeeds; so do the others.
With --control there are 8,176 dead holders.
"""
import json
import subprocess
import sys
import time
from harness import CLI, capture_result, check_condition, run_reproduction

PROCESS_COUNT = 16
SESSION_COUNT = 511 if "--control" in sys.argv else 512


def abandon_shared_locks():
    batch = subprocess.Popen([CLI, "batch"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    for session in range(SESSION_COUNT):
        request = {"session": session, "op": "lock", "path": "/reference", "exclusive": False}
        print(json.dumps(request), file=batch.stdin, flush=True)
    statuses = {json.loads(batch.stdout.readline())["status"] for _ in range(SESSION_COUNT)}
    batch.kill()
    batch.wait()
    if statuses != {"ok"}:
        raise RuntimeError(f"shared locks below the limit returned {statuses}")


def acquire_shared_lock(client):
    with client.lock("/reference", shared=True):
        return "ok"


def lock_at_limit(deployment):
    deployment.start_cluster()
    with deployment.open_client() as client:
        client.create("/reference")
        for _ in range(PROCESS_COUNT):
            abandon_shared_locks()
        time.sleep(5)
        for _ in range(3):
            start_time = time.monotonic()
            result = capture_result(acquire_shared_lock, client)
            check_condition(result == "ok", f"behind {PROCESS_COUNT * SESSION_COUNT} dead holders, a shared lock "
                                            f"returned {result} after {time.monotonic() - start_time:.2f} s")
            time.sleep(2)


run_reproduction(lock_at_limit)
