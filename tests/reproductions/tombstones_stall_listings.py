"""Each listing of a directory walks the tombstones of all its removed names, and blocks other listings meanwhile.

Steps (3 servers): make /spool with 4 fragments, create 1 million files in it and 1 million in /archive, unlink all of
/spool, and wait for 60 s. List the empty /spool and a new, empty directory of the same layout. Then let 16 clients poll
/spool while a bystander lists small directories, and repeat that with the new directory.
Expected: the listing of /spool takes at most 5 times as long, and the bystander's p90 grows by at most 5 times.
With --control, /spool never has files.
"""
import statistics
import sys
import time

from harness import Deployment, check_condition, fieldlock, measure_duration_s, run_reproduction, start_process
from stress_support import StressCluster

FILE_COUNT = 1_000_000


def measure_listing_ms(client: fieldlock.Client, path: str) -> float:
    return measure_duration_s(lambda: list(client.listdir(path))) * 1000


def measure_bystander_p90_ms(deployment: Deployment, polled_path: str, duration_s: int = 6) -> float:
    def poll_directory() -> None:
        with deployment.open_client() as client:
            for _ in range(duration_s * 10):
                if time.monotonic() < deadline:
                    time.sleep(max(0, 0.1 - measure_listing_ms(client, polled_path) / 1000))

    def list_small_directories() -> list[float]:
        with deployment.open_client() as client:
            return [measure_listing_ms(client, f"/small{index % 32}") + (time.sleep(0.01) or 0)
                    for index in range(1000) if time.monotonic() < deadline]

    deadline = time.monotonic() + duration_s
    waiters = [start_process(poll_directory) for _ in range(16)]
    durations_ms = sorted(start_process(list_small_directories)())
    for wait in waiters:
        wait()
    return durations_ms[len(durations_ms) * 9 // 10]


def list_emptied_directory(deployment: Deployment) -> None:
    cluster = StressCluster(deployment, server_count=3)
    for path in ("/spool", "/new"):
        deployment.run_cli("mkdir", "--uid", 0, "--fragments", 4, path)
    deployment.run_cli("mkdir", "--uid", 0, *(f"/small{index}" for index in range(32)))
    has_files = "--control" not in sys.argv
    if has_files:
        cluster.run_generator("create", "/spool", 0, FILE_COUNT, 2048, 100)
    cluster.run_generator("create", "/archive", 0, FILE_COUNT, 2048, 100)
    if has_files:
        print("unlinks:", cluster.run_generator("unlink", "/spool", 0, FILE_COUNT, 2048, 100)[-1])
    time.sleep(60)
    listings = {path: [cluster.run_generator("list", path, 0, 30)[0] for _ in range(5)] for path in ("/spool", "/new")}
    if listings["/spool"][0]["entry_count"] != 0:
        raise RuntimeError(f"/spool is not empty: {listings['/spool'][0]}")
    spool_ms, new_ms = (statistics.median(run["elapsed_s"] for run in runs) * 1000 for runs in listings.values())
    check_condition(spool_ms <= 5 * new_ms, f"a listing takes {spool_ms:.1f} ms, against {new_ms:.1f} ms")
    calm_ms, polled_ms = (measure_bystander_p90_ms(deployment, path) for path in ("/new", "/spool"))
    check_condition(polled_ms <= 5 * calm_ms, f"the bystander's p90 is {polled_ms:.1f} ms, against {calm_ms:.1f} ms")


run_reproduction(list_emptied_directory, timeout_s=400)
