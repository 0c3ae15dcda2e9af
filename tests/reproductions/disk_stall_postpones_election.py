"""After a disk stall ends, shards with a healthy majority stay without a leader for four times the stall.

1. Start 3 servers. The syncs of servers 0 and 1 hang, as when they lose their network storage.
2. The links between all servers fail for 3 s, during which a client sends a chmod to every shard.
3. 12 s after the links have returned, the disk of server 0 works again. That of server 1 stays hung.
4. Steps 1 to 3 run up to three times.

Expected: servers 0 and 2 are a healthy majority, so every shard takes a write within an election and a lease.
This allows 15 s. With --control, the disk of server 1 works again too.
"""
import subprocess
import sys
import time

from harness import BASE_PORT, check_condition, count_successes, run_reproduction
from slow_syncs import HUNG_DELAY_MS, set_sync_delay, start_cluster


def cut_links():
    ports = ", ".join(str(BASE_PORT + 3 * server_id + 1) for server_id in range(3))
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""
        table inet partition {{
            chain input {{
                type filter hook input priority 0;
                tcp dport {{ {ports} }} drop
                tcp sport {{ {ports} }} drop
            }}
        }}""")


def check_recovery(deployment, clients, inodes):
    time.sleep(3)
    cut_links()
    for server_id in (0, 1):
        set_sync_delay(deployment, server_id, HUNG_DELAY_MS)
    for client in clients:
        client.with_timeout(0.02).chmod_many(inodes, 0o600)
    time.sleep(3)
    subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)
    time.sleep(12)
    for server_id in (0, 1) if "--control" in sys.argv else (0,):
        set_sync_delay(deployment, server_id, 0)
    start_time = time.monotonic()
    success_count = count_successes(clients[0].with_timeout(15).chmod_many(inodes, 0o644))
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    clients[0].with_timeout(90).chmod_many(inodes, 0o644)
    check_condition(success_count == len(inodes), f"{success_count} of {len(inodes)} shards took a write within 15 s, "
                                                  f"and the last after {time.monotonic() - start_time:.1f} s")
    return success_count == len(inodes)


def run_scenario(deployment):
    start_cluster(deployment)
    clients = [deployment.open_client() for _ in range(12)]
    directories = {inode >> 52: inode for inode in (clients[0].mkdir(f"/d{index}") for index in range(200))}
    inodes = [clients[0].create((directory, "file")) for directory in directories.values()]
    for client in clients:
        client.stat("/")
    # The order of the candidates is random, and about one attempt in four has no affected shard.
    for _ in range(3):
        if not check_recovery(deployment, clients, inodes):
            return
        set_sync_delay(deployment, 1, 0)
        deployment.wait_for_cluster()
        time.sleep(5)


run_reproduction(run_scenario)
