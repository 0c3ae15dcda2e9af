"""A link between two servers that is slow, but not silent, stays in use and unreported, although a fast detour exists.

Steps (5 servers): run the hot-directory job with bystanders, and measure 64 synchronous writers. Delay the link between
servers 1 and 2 by 50 ms each way in a proxy, wait for 10 s, and measure again.
Expected: the writers keep half of their rate, the bystanders' p99 stays within 5 times its earlier value, and `status`
names the link.
"""
from harness import Deployment, check_condition, run_reproduction
from stress_support import SteadyLoad, StressCluster


def slow_down_one_link(deployment: Deployment) -> None:
    cluster = StressCluster(deployment, proxied_link=(1, 2))
    load = SteadyLoad(cluster, 1000)
    healthy_service = load.measure_service("healthy", 10_000_000)
    cluster.proxy.delay_s = 0.05
    load.check_recovery(healthy_service)
    slow_links = cluster.get_status().get("slow_links")
    check_condition(slow_links == [[1, 2]], f"slow_links is {slow_links}")


run_reproduction(slow_down_one_link, timeout_s=300)
