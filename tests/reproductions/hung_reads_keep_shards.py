"""A server whose store reads hang, while its journal syncs work, stays `up` and keeps its shards. Their listings fail.

Steps (3 servers): create 64 directories with a file each, and wait for a checkpoint. Let each read of server 1's store
miss the page cache and block for 10 minutes, as in the error recovery of a disk. List all directories repeatedly.
Expected: all 64 can be listed within 30 s, because the other two servers have healthy copies.
--control: server 1 is killed instead.
"""
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Deployment, capture_result, check_condition, create_probe_files, run_reproduction, wait_until
from stress_support import StressCluster


def hang_reads_of_one_server(deployment: Deployment) -> None:
    cluster = StressCluster(deployment, server_count=3)
    with deployment.open_client(timeout=2) as client, ThreadPoolExecutor(64) as executor:
        def count_listable_directories() -> int:
            listings = executor.map(lambda index: capture_result(client.listdir, f"/d{index}"), range(64))
            return list(listings).count(["f"])

        create_probe_files(client)
        time.sleep(12)
        if "--control" in sys.argv:
            deployment.stop_servers(1, signal_number=signal.SIGKILL)
        else:
            cluster.set_read_delay(1, 600_000)
        start_s = time.monotonic()
        has_recovered = wait_until(lambda: count_listable_directories() == 64, 30)
        check_condition(has_recovered, f"{count_listable_directories()} of 64 directories can be listed after "
                                       f"{time.monotonic() - start_s:.0f} s; led shards: {cluster.describe_servers()}")


run_reproduction(hang_reads_of_one_server, timeout_s=300)
