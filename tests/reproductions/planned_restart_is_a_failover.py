"""After SIGTERM, calls wait for elections and for the leases of the stopped server, as they do after a crash.

Steps (5 servers): run the hot-directory job with bystanders at 1,000 files/s. Restart each server in turn with SIGTERM.
Expected: no call takes over 150 ms more than the longest one before the restarts.
"""
import time

from harness import Deployment, check_condition, run_reproduction
from stress_support import SteadyLoad, StressCluster


def restart_servers_in_turn(deployment: Deployment) -> None:
    cluster = StressCluster(deployment)
    load = SteadyLoad(cluster, 1000)

    def measure_longest_call_ms(label: str, start_s: float) -> float:
        time.sleep(5)
        return max(value["max"] for value in load.report_window(label, start_s).values())

    healthy_ms = measure_longest_call_ms("healthy", time.monotonic())
    for server_id in range(5):
        start_s = time.monotonic()
        deployment.stop_servers(server_id)
        label = f"server {server_id} stopped in {time.monotonic() - start_s:.2f} s"
        cluster.start_server(server_id)
        longest_ms = measure_longest_call_ms(label, start_s)
        check_condition(longest_ms <= healthy_ms + 150, f"the longest call took {longest_ms} ms, against {healthy_ms}")


run_reproduction(restart_servers_in_turn, timeout_s=300)
