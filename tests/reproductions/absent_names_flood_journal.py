"""Polling absent names makes every replica write about 10 KB for each name.

Steps: stat 1,000 absent names in turn, three times, in each of 16 empty directories. Nothing is changed.
Expected: each server writes under 2,000 bytes to its files for each name.
With --control, the lookups repeat 32 names in each directory.
"""
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import capture_result, check_condition, run_reproduction

DIRECTORY_COUNT = 16
NAME_COUNT = 1000


def read_written_bytes(process):
    return int(re.search(r"(?m)^write_bytes: (\d+)", Path(f"/proc/{process.pid}/io").read_text())[1])


def look_up_names(client, directory):
    name_count = 32 if "--control" in sys.argv else NAME_COUNT
    for index in range(3 * NAME_COUNT):
        assert capture_result(client.stat, (directory, f"absent{index % name_count}")) == "ENOENT"


def measure_writes(deployment):
    deployment.start_cluster()
    with deployment.open_client() as client, ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        directories = [client.mkdir(f"/d{index}") for index in range(DIRECTORY_COUNT)]
        time.sleep(3)
        initial_bytes, start_time = read_written_bytes(deployment.server_processes[0]), time.monotonic()
        list(executor.map(lambda directory: look_up_names(client, directory), directories))
        print(f"the lookups took {time.monotonic() - start_time:.1f} s")
        time.sleep(1)
        written_bytes = read_written_bytes(deployment.server_processes[0]) - initial_bytes
    bytes_per_name = written_bytes // (DIRECTORY_COUNT * NAME_COUNT)
    check_condition(bytes_per_name < 2000, f"server 0 wrote {bytes_per_name} bytes for each name")


run_reproduction(measure_writes)
