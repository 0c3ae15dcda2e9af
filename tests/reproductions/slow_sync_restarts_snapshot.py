"""A server with a new disk never catches up if a leader has one slow sync in the time that one shard's copy takes.

1. Start 5 servers, and write 150 MiB of xattrs to one shard that server 0 leads. A client keeps writing to all shards.
2. Restart server 2 with an empty disk, which writes 10 MB/s. This stands in for a large shard: the copy takes 15 s.
3. Every 10 s, one sync of server 0 takes 600 ms. Wait 100 s for server 2.

Expected: server 2 becomes `up`. With --control, no sync is slow.
"""
import json
import os
import re
import shutil
import sys
import threading
import time
import urllib.request

from harness import BASE_PORT, check_condition, create_probe_files, run_reproduction, wait_until
from slow_syncs import set_sync_delay, start_cluster


def stall_periodically(deployment):
    while True:
        time.sleep(9.4)
        set_sync_delay(deployment, 0, 600)
        time.sleep(0.6)
        set_sync_delay(deployment, 0, 0)


def write_continuously(client, inodes):
    while True:
        client.with_timeout(0.1).chmod_many(inodes, 0o644)
        time.sleep(0.02)


def run_scenario(deployment):
    def find_leader(path):
        return json.loads(deployment.run_cli("locate", "--json", "--uid", 0, path).stdout)["server"]

    def is_server_up():
        return bool(re.search(r"(?m)^ +2 +\S+ +up ", deployment.run_cli("cluster", "status", check=False).stdout))

    start_cluster(deployment, 5)
    time.sleep(3)
    client = deployment.open_client()
    inodes = create_probe_files(client)
    directory = next(client.stat(f"/d{index}").st_ino for index in range(64) if find_leader(f"/d{index}") == 0)
    for file_index in range(160):
        inode = client.create((directory, f"f{file_index}"))
        for index in range(15):
            client.setxattr(inode, f"user.{index}", os.urandom(65536))
    threading.Thread(target=write_continuously, args=(client, inodes), daemon=True).start()
    time.sleep(12)  # A checkpoint trims the log.
    deployment.stop_servers(2)
    shutil.rmtree(deployment.server_directories[2] / "data")
    os.environ.update(LD_PRELOAD=str(deployment.root / "slow_syncs.so"), LIMIT_WRITE_RATE="1")
    deployment.start_servers(2)
    del os.environ["LD_PRELOAD"]
    if "--control" not in sys.argv:
        threading.Thread(target=stall_periodically, args=(deployment,), daemon=True).start()
    start_time = time.monotonic()
    time.sleep(3)
    is_up = wait_until(is_server_up, 97)
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 8}/metrics").read().decode()
    print(*re.findall(r"replication.snapshot_.*", metrics), sep="\n")
    check_condition(is_up, f"after {time.monotonic() - start_time:.0f} s, server 2 is up: {is_up}")


run_reproduction(run_scenario)
