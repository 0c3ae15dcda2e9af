"""With a lease above 8 s, one crash and prompt restart of a server blocks writes for 10 s plus a whole lease.

1. Start 3 servers with lease_ms = 20000. Clients of all servers read 64 files, and keep running.
2. Kill server 1, and start it again 2 s later. Call chmod on all files at the time of the kill.

Expected (CORE-11): each chmod waits for the election and at most 1.01 leases. The check allows 5 s for the election.
With --control, the server is not started again.
"""
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import check_condition, create_probe_files, measure_duration_s, run_reproduction

LEASE_S = int(os.environ.get("LEASE_S", "20"))
ELECTION_ALLOWANCE_S = 5


def restart_server(deployment):
    deployment.start_cluster(lease_ms=LEASE_S * 1000)
    time.sleep(12)  # The shards reach their preferred leaders.
    writer = deployment.open_client(timeout=200)
    inodes = create_probe_files(writer)
    readers = [deployment.open_client() for _ in range(16)]
    for reader in readers:
        for inode in inodes * 3:
            reader.stat(inode)
    deployment.stop_servers(1, signal_number=signal.SIGKILL)
    with ThreadPoolExecutor(len(inodes)) as executor:
        futures = [executor.submit(measure_duration_s, writer.chmod, inode, 0o600) for inode in inodes]
        time.sleep(2)
        if "--control" not in sys.argv:
            deployment.start_servers(1)
        durations_s = sorted(future.result() for future in futures)
    print("durations in seconds:", *(f"{duration_s:.0f}" for duration_s in durations_s))
    check_condition(durations_s[-1] <= 1.01 * LEASE_S + ELECTION_ALLOWANCE_S,
                    f"the slowest chmod took {durations_s[-1]:.1f} s with a lease of {LEASE_S} s")


run_reproduction(restart_server)
