"""A server that runs 10% of the time keeps its shards, so it sets the latency and the rate of the whole cluster.

Steps (5 servers): run the hot-directory job with bystanders at 1,000 files/s, and measure 64 synchronous writers in one
directory. Then stop server 1 for 180 ms in each 200 ms (SIGSTOP, SIGCONT), wait for 10 s, and measure again.
Expected: the writers keep half of their rate, and the bystanders' p99 stays within 5 times its earlier value.
--control: server 1 is killed instead.
"""
import signal
import sys

from harness import Deployment, run_reproduction
from stress_support import SteadyLoad, StressCluster


def slow_down_one_server(deployment: Deployment) -> None:
    cluster = StressCluster(deployment)
    load = SteadyLoad(cluster, 1000)
    healthy_service = load.measure_service("healthy", 10_000_000)
    if "--control" in sys.argv:
        deployment.stop_servers(1, signal_number=signal.SIGKILL)
        load.check_recovery(healthy_service)
        return
    with cluster.cycle_pauses(1, stopped_ms=180, running_ms=20):
        load.check_recovery(healthy_service)


run_reproduction(slow_down_one_server, timeout_s=300)
