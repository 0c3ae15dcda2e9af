"""With default settings, a server with an empty disk copies a hot shard again and again while the writes last.

Steps (3 servers): create 20 million files in one directory. Let 6 clients overwrite xattrs of 60 KB on one of its
shards. That stands in for scale: it commits recovery_log_bytes (1 GiB) in seconds, for which the main job needs
minutes. Restart another server with an empty disk, and wait for 120 s. Then stop the writers.
Expected: the server is up while the writes last, and no snapshot starts twice. With --control, the writers are idle.
It needs about 6 GB under TMPDIR, and a disk that syncs 300 MB/s; tmpfs will do.
"""
import itertools
import os
import shutil
import signal
import sys
import time

from harness import Deployment, capture_result, check_condition, run_reproduction, start_process, wait_until
from stress_support import StressCluster

WRITER_COUNT = 6
CATCH_UP_TIMEOUT_S = 120


def replace_disk_under_load(deployment: Deployment) -> None:
    cluster = StressCluster(deployment, server_count=3)
    for interval in cluster.run_generator("create", "/archive", 0, 20_000_000, 2048, 400)[::4]:
        print("creates:", interval)
    with deployment.open_client() as client:
        paths = [f"/archive/{entry.name}" for entry in itertools.islice(client.scandir("/archive"), 10 * WRITER_COUNT)]
    leader_id = int(deployment.run_cli("locate", paths[0]).stdout.split()[1])
    follower_id = (leader_id + 1) % 3
    stop_path = deployment.root / "stop"

    def overwrite_xattrs(own_paths: list[str]) -> int:
        values = [os.urandom(60_000) for _ in range(64)]
        deadline = time.monotonic() + CATCH_UP_TIMEOUT_S + 20
        with deployment.open_client() as client:
            for index in range(0 if "--control" in sys.argv else 1_000_000):
                if stop_path.exists() or time.monotonic() > deadline:
                    return index
                capture_result(client.setxattr, own_paths[index % len(own_paths)], "user.a", values[index % 64])
        return 0

    def is_follower_up() -> bool:
        time.sleep(1)
        return cluster.is_up(follower_id)

    waiters = [start_process(overwrite_xattrs, paths[index::WRITER_COUNT]) for index in range(WRITER_COUNT)]
    deployment.stop_servers(follower_id, signal_number=signal.SIGKILL)
    shutil.rmtree(deployment.server_directories[follower_id] / "data")
    cluster.start_server(follower_id)
    start_s = time.monotonic()
    has_caught_up = wait_until(is_follower_up, CATCH_UP_TIMEOUT_S)
    duration_s = time.monotonic() - start_s
    metric_name = 'fieldlock_events_total{event="replication.snapshot_started"'
    snapshot_count = sum(cluster.read_metric(server_id, metric_name) for server_id in range(3))
    stop_path.touch()
    print(f"the writers committed {sum(wait() for wait in waiters) * 0.06 / duration_s:.0f} MB/s")
    check_condition(has_caught_up, f"the server is {'up' if has_caught_up else 'not up'} after {duration_s:.0f} s")
    check_condition(snapshot_count <= 33, f"{snapshot_count:.0f} snapshots started for 33 Raft groups")
    if not has_caught_up:
        start_s = time.monotonic()
        print(f"without writers, up={wait_until(is_follower_up, 90)} after {time.monotonic() - start_s:.0f} s")


run_reproduction(replace_disk_under_load, max_resident_mib=8192, timeout_s=700)
