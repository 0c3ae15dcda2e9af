"""The totals of a quiet deep tree stay wrong for over 5 s while other deep trees change.

Steps: build 41 chains of 2,000 directories. Keep creating files at the bottom of 40 of them. Create one file at the
bottom of the last one, and poll the file count of its top directory. Do this 3 times.
Expected: each count is exact within 5 s.
With --control, the other chains do not change.
"""
import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import check_condition, measure_duration_s, run_reproduction, wait_until

DEPTH = 2000
CHAIN_COUNT = 41


def create_chain(client, path):
    inode = client.mkdir(path)
    for _ in range(DEPTH):
        inode = client.mkdir((inode, "d"))
    return inode


def create_files(client, directories, stop_event):
    for index in itertools.count():
        for directory in directories:
            client.create((directory, f"f{index}"))
        if stop_event.wait(0.2):
            return


def measure_totals_delay(deployment):
    deployment.start_cluster()
    stop_event = threading.Event()
    with deployment.open_client() as client, ThreadPoolExecutor(CHAIN_COUNT) as executor:
        quiet_directory, *busy_directories = executor.map(lambda index: create_chain(client, f"/chain{index}"),
                                                          range(CHAIN_COUNT))
        if not wait_until(lambda: client.get_totals("/").subdirectory_count == CHAIN_COUNT * (DEPTH + 1), 200):
            raise RuntimeError("the totals of the new chains did not become exact")
        writer = executor.submit(create_files, client, [] if "--control" in sys.argv else busy_directories, stop_event)
        try:
            time.sleep(15)
            for count in range(1, 4):
                client.create((quiet_directory, f"f{count}"))
                delay_s = measure_duration_s(wait_until, lambda: client.get_totals("/chain0").file_count == count, 60)
                check_condition(delay_s <= 5, f"the totals were inexact for {delay_s:.1f} s")
        finally:
            stop_event.set()
        writer.result()


run_reproduction(measure_totals_delay)
