"""`drain` never ends while the servers' disks have occasional slow syncs.

1. Start 4 servers. A client keeps calling chmod on 64 files.
2. On every server, a sync takes 400 ms once every 2 s, as on a busy disk.
3. Run `cluster drain 3`, and wait 60 s. Then end the slow syncs, and wait again.

Expected: the command ends within the 60 s; it takes about 6 s on fast disks. With --control, no sync is slow.
"""
import subprocess
import sys
import threading
import time

from harness import CLI, check_condition, create_probe_files, run_reproduction, wait_until
from slow_syncs import stall_periodically, start_cluster


def write_continuously(client, inodes):
    while True:
        client.with_timeout(0.1).chmod_many(inodes, 0o644)
        time.sleep(0.02)


def run_scenario(deployment):
    start_cluster(deployment, 4)
    client = deployment.open_client()
    inodes = create_probe_files(client)
    busy_servers = [] if "--control" in sys.argv else range(4)
    stop_event = threading.Event()
    threading.Thread(target=stall_periodically, args=(deployment, busy_servers, stop_event), daemon=True).start()
    threading.Thread(target=write_continuously, args=(client, inodes), daemon=True).start()
    time.sleep(4)
    process = subprocess.Popen([CLI, "cluster", "drain", "--directory", deployment.cluster_directory, "3"])
    is_complete = wait_until(lambda: process.poll() is not None, 60)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    stop_event.set()
    start_time = time.monotonic()
    wait_until(lambda: process.poll() is not None, 60)
    print(f"drain exited with {process.returncode}, {time.monotonic() - start_time:.1f} s after the last slow sync")
    check_condition(is_complete, f"drain ended within 60 s: {is_complete}")


run_reproduction(run_scenario)
