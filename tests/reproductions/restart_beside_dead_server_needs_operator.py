"""While one server is down, a restart of one other stops shards until an operator acts, although a majority runs.

Steps (5 servers, --failure-tolerance 1): create 64 directories with a file each. Kill server 4 and leave it down.
Restart server 0 with SIGTERM and an intact disk. Call chmod on all files.
Expected: all files are writable within 30 s. Every shard has 2 of its 3 copies, with current disks.
--control: server 4 stays up.
"""
import signal
import sys
import time

from harness import Deployment, check_condition, count_successes, create_probe_files, run_reproduction, wait_until
from stress_support import StressCluster


def restart_beside_dead_server(deployment: Deployment) -> None:
    cluster = StressCluster(deployment, init_flags=("--failure-tolerance", 1))
    with deployment.open_client(timeout=2) as client:
        inodes = create_probe_files(client)

        def count_writable_files() -> int:
            return count_successes(client.chmod_many(inodes, 0o644))

        if "--control" not in sys.argv:
            deployment.stop_servers(4, signal_number=signal.SIGKILL)
        time.sleep(5)
        deployment.stop_servers(0)
        cluster.start_server(0)
        has_recovered = wait_until(lambda: count_writable_files() == len(inodes), 30)
        check_condition(has_recovered, f"{count_writable_files()} of {len(inodes)} files are writable")


run_reproduction(restart_beside_dead_server, timeout_s=300)
