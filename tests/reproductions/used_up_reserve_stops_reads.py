"""Once another program has taken the reserve of every disk too, reads and deletes stop.

Steps: put each server's data on a tmpfs of 160 MiB, and create 64 files. Keep filling the disks with another file.
Change the files' modes until a call fails, at most 3,000 times. In a new session, stat and remove the files.
Expected: all of these calls succeed.
With --control, the disks are filled only once, so the servers keep the space of their reserves.
"""
import subprocess
import sys
import threading
import time

from harness import capture_result, check_condition, count_successes, create_probe_files, run_reproduction


def fill_disks(directories):
    for directory in directories:
        with open(directory / "data/other", "ab", buffering=0) as file:
            while capture_result(file.write, bytes(1 << 20)) != "ENOSPC":
                pass


def keep_disks_full(directories):
    while True:
        fill_disks(directories)
        time.sleep(0.05)


def use_up_reserves(deployment):
    deployment.initialize_cluster()
    for directory in deployment.server_directories:
        (directory / "data").mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m,mode=0700", "tmpfs", directory / "data"], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client(timeout=10) as client:
        inodes = create_probe_files(client)
        fill_disks(deployment.server_directories)
        if "--control" not in sys.argv:
            threading.Thread(target=keep_disks_full, args=(deployment.server_directories,), daemon=True).start()
        time.sleep(3)
        for index in range(3000):
            if count_successes(client.chmod_many(inodes, 0o600 + index % 64)) < len(inodes):
                break
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    paths = [f"/d{index}/f" for index in range(len(inodes))]
    with deployment.open_client(timeout=10) as client:
        for function in (client.stat_many, client.unlink_many):
            success_count = count_successes(function(paths))
            check_condition(success_count == len(paths), f"{function.__name__}: {success_count} of 64 calls succeeded")


run_reproduction(use_up_reserves)
