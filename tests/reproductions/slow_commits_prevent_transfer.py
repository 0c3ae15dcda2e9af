"""No shard that keeps changing can change its leader if a commit takes over 200 ms, so `drain` never ends.

1. Start 4 servers. Every sync takes 240 ms, which is below the 300 ms from which a disk counts as slow.
2. A client calls chmod on 64 files every 30 ms. 3. Run `cluster drain 3`, and wait 90 s.

Expected: the command ends. With --control, the syncs are as slow, but no client writes.
"""
import subprocess
import sys
import threading
import time

from harness import CLI, check_condition, create_probe_files, run_reproduction, wait_until
from slow_syncs import set_sync_delay, start_cluster


def write_continuously(client, inodes):
    while True:
        client.with_timeout(0.03).chmod_many(inodes, 0o644)


def run_scenario(deployment):
    start_cluster(deployment, 4)
    client = deployment.open_client()
    inodes = create_probe_files(client)
    for server_id in range(4):
        set_sync_delay(deployment, server_id, 240)
    if "--control" not in sys.argv:
        threading.Thread(target=write_continuously, args=(client, inodes), daemon=True).start()
    time.sleep(3)
    start_time = time.monotonic()
    process = subprocess.Popen([CLI, "cluster", "drain", "--directory", deployment.cluster_directory, "3"])
    wait_until(lambda: process.poll() is not None, 90)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    check_condition(process.returncode == 0,
                    f"after {time.monotonic() - start_time:.0f} s, the exit code of drain is {process.returncode}")


run_reproduction(run_scenario)
