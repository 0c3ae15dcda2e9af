"""A server with a hung disk keeps its shards, which refuse all writes, if the other disks have occasional slow syncs.

1. Start 3 servers with checkpoint_mib = 4, which only shortens the test. A client keeps calling chmod on 64 files.
2. On servers 1 and 2, a sync takes 400 ms once every 2 s, as on a busy disk. The syncs of server 0 hang.
3. Write 64 KiB xattrs to the files, up to 64 MiB. After 20 s more, call chmod on each with a timeout of 10 s.

Expected: servers 1 and 2 are a working majority, so they take over the shards of server 0, and every call succeeds.
With --control, servers 1 and 2 have no slow syncs.
"""
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import capture_result, check_condition, count_successes, create_probe_files, run_reproduction
from slow_syncs import HUNG_DELAY_MS, set_sync_delay, stall_periodically, start_cluster


def write_continuously(client, inodes):
    while True:
        client.with_timeout(0.1).chmod_many(inodes, 0o644)
        time.sleep(0.02)


def run_scenario(deployment):
    def write_xattr(inode):
        return capture_result(client.setxattr, inode, "user.value", os.urandom(65536))

    start_cluster(deployment, checkpoint_mib=4)
    client = deployment.open_client(timeout=10)
    inodes = create_probe_files(client)
    busy_servers = [] if "--control" in sys.argv else [1, 2]
    threading.Thread(target=stall_periodically, args=(deployment, busy_servers, threading.Event()), daemon=True).start()
    threading.Thread(target=write_continuously, args=(client, inodes), daemon=True).start()
    time.sleep(4)
    set_sync_delay(deployment, 0, HUNG_DELAY_MS)
    with ThreadPoolExecutor(64) as executor:
        for _ in range(16):
            if any(list(executor.map(write_xattr, inodes))):
                break
    time.sleep(20)
    success_count = count_successes(client.chmod_many(inodes, 0o600))
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    check_condition(success_count == len(inodes), f"{success_count} of {len(inodes)} files are writable")


run_reproduction(run_scenario)
