"""The recursive totals of the ancestors never get a change while the changed directory keeps being renamed.

1. /top has the subdirectories "current" and "next". One process exchanges them in a loop, with blocking calls.
2. Another session creates 100 files in one of them, by handle, and then changes nothing.
3. It polls the recursive totals of /top and of / for 10 s. There is no fault.

Expected: under load without faults, recursive totals trail by at most 1 s (the limit here is 3 s). An exchange within
/top changes no total of /top. With --control, the loop exchanges two other subdirectories of /top.
"""
import multiprocessing
import sys
import time

from harness import check_condition, run_reproduction, start_process, wait_until


def get_shard(inode):
    return inode >> 52


def run_scenario(deployment):
    deployment.start_cluster()
    time.sleep(2)
    with deployment.open_client() as client:
        top = client.mkdir("/top")
        inodes = {f"/top/d{index}": client.mkdir(f"/top/d{index}") for index in range(16)}
        # From the fifth on, subdirectories are on pseudo-random shards.
        paths = [path for path, inode in inodes.items() if get_shard(inode) != get_shard(top)]
        exchanged_paths = paths[2:4] if "--control" in sys.argv else paths[:2]
        stop_event = multiprocessing.Event()

        def exchange_repeatedly():
            count = 0
            with deployment.open_client() as renamer:
                while not stop_event.is_set():
                    renamer.rename(*exchanged_paths, exchange=True)
                    count += 1
            return count

        wait_for_count = start_process(exchange_repeatedly)
        time.sleep(1)
        client.create_many((inodes[paths[0]], f"f{index}") for index in range(100))
        start_time = time.monotonic()
        wait_until(lambda: client.get_totals("/top").file_count == client.get_totals("/").file_count == 100, 10)
        lag_s = time.monotonic() - start_time
        counts = [client.get_totals(location).file_count for location in (inodes[paths[0]], "/top", "/")]
        stop_event.set()
        print(wait_for_count(), "exchanges; exact after they stop:",
              wait_until(lambda: client.get_totals("/").file_count == 100, 5))
        check_condition(lag_s < 3,
                        f"{lag_s:.1f} s after the last create, the directory, /top and / count {counts} of 100 files")


run_reproduction(run_scenario)
