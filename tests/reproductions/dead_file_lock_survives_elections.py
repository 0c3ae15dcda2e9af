"""A dead client's file lock lasts as long as one server keeps stalling now and then.

1. Start 3 servers. A process takes flock on a file, and is killed. Another client waits for that lock.
2. Every 9 s, the preferred leader of the file's shard is paused for 1 s. The shard serves about 90% of the time.

Expected: the waiter gets the lock within 60 s (6 lock leases).
With --control, no server is paused.
"""
import json
import multiprocessing
import os
import signal
import sys
import threading
import time

from harness import check_condition, run_reproduction


def find_server(deployment, path):
    """Returns the id of the server that leads the shard of the inode at path."""
    return json.loads(deployment.run_cli("locate", "--json", "--uid", 0, path).stdout)["server"]


def lock_and_die(deployment):
    with deployment.open_client().flock("/file"):
        os.kill(os.getpid(), signal.SIGKILL)


def wait_behind_dead_holder(deployment):
    deployment.start_cluster()
    deployment.run_cli("create", "--uid", 0, "/file")
    time.sleep(2)
    leader = deployment.server_processes[find_server(deployment, "/file")]
    holder = multiprocessing.get_context("fork").Process(target=lock_and_die, args=(deployment,))
    holder.start()
    holder.join()
    assert holder.exitcode == -signal.SIGKILL
    start_time, acquired_event = time.monotonic(), threading.Event()

    def acquire_lock():
        with deployment.open_client(timeout=100) as client, client.flock("/file"):
            acquired_event.set()

    threading.Thread(target=acquire_lock, daemon=True).start()
    pause_count = 0
    while not acquired_event.wait(8) and time.monotonic() - start_time < 60:
        if "--control" not in sys.argv:
            leader.send_signal(signal.SIGSTOP)
            time.sleep(1)
            leader.send_signal(signal.SIGCONT)
            pause_count += 1
    check_condition(acquired_event.is_set(), f"after {time.monotonic() - start_time:.1f} s and {pause_count} pauses, "
                                             f"the waiter has the lock: {acquired_event.is_set()}")
    acquired_event.wait(15)
    print(f"without further pauses, it has it after {time.monotonic() - start_time:.1f} s: {acquired_event.is_set()}")


run_reproduction(wait_behind_dead_holder)
