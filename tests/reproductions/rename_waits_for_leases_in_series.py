"""A replacing rename recalls its keys in two rounds, so it waits for two stuck holders one after the other.

Steps, with the default lease of 1.5 s and no server fault: holder 1 caches the source of a rename, and holder 2 its
existing destination, in a directory of another shard. Both have their grants before the rename starts. Holder 1 is
paused (SIGSTOP) when the rename starts, and holder 2 is paused 1 s later.
Expected: the rename waits for all holders at once, so it ends after at most 1.01 L plus latency. The median of three
renames must not exceed 1.9 s.
With --control both are paused when the rename starts.
"""
import multiprocessing
import os
import signal
import sys
import threading
import time
from harness import capture_result, check_condition, measure_duration_s, run_reproduction

PAUSE_INTERVAL_S = 0 if "--control" in sys.argv else 1.0
MAX_DURATION_S = 1.9
SHARD_BIT_OFFSET = 52


def poll_stat(deployment, location):
    client = deployment.open_client()
    while True:
        capture_result(client.stat, location)
        time.sleep(0.02)


def rename_behind_paused_holders(deployment):
    deployment.start_cluster()
    with deployment.open_client() as client:
        by_shard = {inode >> SHARD_BIT_OFFSET: inode for inode in (client.mkdir(f"/d{index}") for index in range(32))}
        directories = list(by_shard.values())
        durations_s = []
        for _ in range(3):
            locations = [(directories.pop(), "new"), (directories.pop(), "old")]
            holders = []
            for location in locations:
                client.create(location)
                holders.append(multiprocessing.get_context("fork").Process(target=poll_stat,
                                                                           args=(deployment, location)))
                holders[-1].start()
            time.sleep(3)
            os.kill(holders[0].pid, signal.SIGSTOP)
            timer = threading.Timer(PAUSE_INTERVAL_S, os.kill, (holders[1].pid, signal.SIGSTOP))
            timer.start()
            durations_s.append(measure_duration_s(client.rename, *locations))
            timer.join()
            for holder in holders:
                holder.kill()
                holder.join()
        check_condition(sorted(durations_s)[1] <= MAX_DURATION_S,
                        f"the renames took {', '.join(f'{duration_s:.2f}' for duration_s in durations_s)} s")


run_reproduction(rename_behind_paused_holders)
