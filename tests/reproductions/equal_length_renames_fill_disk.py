"""OPS-8: renames to names of equal length fill the disks, and then no delete succeeds.

Steps: put each of 3 servers' data on a tmpfs of 64 MiB. Create files until ENOSPC, with names of NAME_BYTES that share
a prefix. Rename them to random names of the same length until a call fails. Try to delete files, restart the servers,
and try again. No other program uses the disks.
Expected: the renames succeed or give ENOSPC, and deletes continue.
With --control, the new names share a prefix too.
"""
import base64
import itertools
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from harness import capture_result, check_condition, count_successes, run_reproduction, start_process, wait_until

PROCESS_COUNT = 3
NAME_BYTES = int(os.environ.get("NAME_BYTES", "255"))


def rename_files(deployment, locations):
    """Returns the locations that were not renamed, and the errors."""
    errors = []

    def rename_file(location):
        if errors:
            return location
        name = ("r" + location[1][1:] if "--control" in sys.argv
                else base64.urlsafe_b64encode(os.urandom(NAME_BYTES)).decode()[:NAME_BYTES])
        if (error_name := capture_result(client.rename, location, (location[0], name))) is None:
            return location[0], name
        errors.append(error_name)
        return None

    with deployment.open_client(timeout=15) as client, ThreadPoolExecutor(48) as executor:
        return [location for location in executor.map(rename_file, locations) if location], errors


def check_deletes(deployment, locations, description):
    with deployment.open_client(timeout=12) as client:
        results = client.unlink_many(locations)
    check_condition(count_successes(results) == len(locations),
                    f"{description}, {count_successes(results)} of {len(locations)} unlinks succeeded")


def fill_disks(deployment):
    deployment.initialize_cluster(checkpoint_mib=4, session_loops=0, shard_loops=0)
    for directory in deployment.server_directories:
        (directory / "data").mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=0700", "tmpfs", directory / "data"], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    locations = []
    with deployment.open_client() as client:
        for index in itertools.count():
            directory = capture_result(client.mkdir, f"/d{index}")
            if directory == "ENOSPC":
                break
            batch = [(directory, str(number).zfill(NAME_BYTES)) for number in range(2000)]
            locations += [location for location, result in zip(batch, client.create_many(batch))
                          if not isinstance(result, OSError)]
    print(f"ENOSPC after {len(locations)} files")
    waiters = [start_process(rename_files, deployment, locations[index::PROCESS_COUNT])
               for index in range(PROCESS_COUNT)]
    results = [wait() for wait in waiters]
    locations = [location for result in results for location in result[0]]
    print(f"{sum(not name.isdigit() for _, name in locations)} renames succeeded; errors:",
          {error for result in results for error in result[1]})
    print("available KiB:",
          *(shutil.disk_usage(directory / "data").free >> 10 for directory in deployment.server_directories))
    check_deletes(deployment, locations[:1000], "after the renames")
    deployment.stop_servers()
    deployment.start_servers()
    wait_until(deployment.is_serving, 10)
    print("exits:", deployment.list_server_exits(), deployment.run_cli("cluster", "status", check=False).stdout)
    check_deletes(deployment, locations[1000:2000], "after a restart")


run_reproduction(fill_disks, timeout_s=420)
