"""A server that misses under a minute of the main job copies every written shard again, however large it is.

Steps (3 servers): stop server 2 with SIGTERM. Run the writers of hot-directory.toml through fieldlock-bench for 1.5
million files, which is 30 s at the customer's 50,000 files/s. Start server 2 with its intact disk, and wait until it is
up.
Expected: it replays the missed entries, and installs no snapshot. The cost of a snapshot grows with the shard, not with
the outage.
With --control, it misses 150,000 files.
"""
import subprocess
import sys
import time

from harness import Deployment, PREFIX, check_condition, run_reproduction, wait_until
from stress_support import StressCluster

FILE_RATE = 20_000
WORKLOAD = """
[[directories]]
name = "hot"
fragments = 64

[[actors]]
name = "writers"
sessions = 200
workers = 20
rate_factor = 1
jobs = [
  { steps = [{ op = "create" }, { op = "set_size" }] },
  { steps = [{ op = "create", target = "temporary" }, { op = "set_size" }, { op = "rename" }] },
]
"""


def restart_after_short_outage(deployment: Deployment) -> None:
    cluster = StressCluster(deployment, server_count=3)
    workload_path = deployment.root / "writers.toml"
    workload_path.write_text(f"rate = {FILE_RATE}\n{WORKLOAD}")
    deployment.stop_servers(2)
    time.sleep(2)
    offered_count = 150_000 if "--control" in sys.argv else 1_500_000
    bench = subprocess.Popen([PREFIX / "bin/fieldlock-bench", "--workload", workload_path, "--normal-priority",
                              "--io-threads", "2", "--duration", str(offered_count / FILE_RATE)],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if bench.wait(200) != 0:
        raise RuntimeError(f"fieldlock-bench exited with {bench.returncode}")
    time.sleep(11)
    missed_count = int(deployment.run_cli("du", "--summarize", "/").stdout.split()[1])
    cluster.start_server(2)
    if not wait_until(lambda: time.sleep(0.5) or cluster.is_up(2), 100):
        raise RuntimeError("server 2 is not up after 100 s")
    snapshot_count = int(cluster.read_metric(2, "fieldlock_snapshots_installed_total"))
    check_condition(snapshot_count == 0, f"server 2 missed {missed_count} files, and took {snapshot_count} snapshots")


run_reproduction(restart_after_short_outage, timeout_s=330)
