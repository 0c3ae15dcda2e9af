"""One client's uncached stats fill the FIFO queue of the four read threads, and delay the reads of all other clients.

Steps (3 servers, cache_mib = 8, row_cache_mib = 8): create 2 million files, and wait for a checkpoint. Give each read
of the store the latency of an SSD, 0.2 ms, with unlimited parallelism, as if the store far exceeded the page cache. Run
the hot-directory job with bystanders. Then stat random files with 4,096 calls in flight, as a parallel `find` or a
quota audit does.
Expected: the p99 of the job's own stats stays within 3 times its value under the same scan with a warm page cache.
With --control, both runs have a warm page cache. TMPDIR must support RWF_NOWAIT, which tmpfs does not.
"""
import sys
import time

from harness import Deployment, check_condition, run_reproduction
from stress_support import SteadyLoad, StressCluster

FILE_COUNT = 2_000_000


def measure_scan(cluster: StressCluster, load: SteadyLoad, read_delay_ms: float) -> float:
    for server_id in range(3):
        cluster.set_read_delay(server_id, read_delay_ms)
    start_s = time.monotonic()
    stat_rate = cluster.run_generator("stat", "/archive", 0, FILE_COUNT, 4096, 8)[-1]["rate"]
    label = f"{stat_rate} stats/s with read_delay_ms={read_delay_ms}"
    return load.report_window(label, start_s)["stat"]["p99"]


def scan_cold_store(deployment: Deployment) -> None:
    cluster = StressCluster(deployment, server_count=3, cache_mib=8, row_cache_mib=8)
    cluster.run_generator("create", "/archive", 0, FILE_COUNT, 2048, 150)
    load = SteadyLoad(cluster, 1000)
    time.sleep(12)
    warm_p99_ms = measure_scan(cluster, load, 0)
    cold_p99_ms = measure_scan(cluster, load, 0 if "--control" in sys.argv else 0.2)
    check_condition(cold_p99_ms <= 3 * warm_p99_ms, f"the job's p99 is {cold_p99_ms} ms, against {warm_p99_ms} ms")


run_reproduction(scan_cold_store, timeout_s=240)
