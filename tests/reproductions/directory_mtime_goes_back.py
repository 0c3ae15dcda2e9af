"""A directory's mtime and ctime lose an acknowledged change that follows a rename into the directory.

One session makes blocking calls, one after another, without any fault. 200 times:
1. It renames a file into /target from a directory on another shard.
2. It reads the clock, and creates another file in /target.
3. 20 ms later it stats /target.

Expected: the directory's mtime and ctime are not before the clock reading of step 2 (all processes share one clock).
With --control, it waits 50 ms between steps 1 and 2.
"""
import sys
import time

from harness import check_condition, run_reproduction


def get_shard(inode):
    return inode >> 52


def run_scenario(deployment):
    deployment.start_cluster()
    time.sleep(2)
    with deployment.open_client() as client:
        directories = {get_shard(inode): inode for inode in (client.mkdir(f"/d{index}") for index in range(12))}
        target, *sources = directories.values()
        stale_lags_ms = []
        for index in range(200):
            source = sources[index % len(sources)]
            client.create((source, f"moved{index}"))
            client.rename((source, f"moved{index}"), (target, f"moved{index}"))
            time.sleep(0.05 if "--control" in sys.argv else 0)
            start_ns = time.time_ns()
            inode = client.create((target, f"created{index}"))
            time.sleep(0.02)
            result = client.stat(target)
            if min(result.st_mtime_ns, result.st_ctime_ns) < start_ns:
                stale_lags_ms.append((client.stat(inode).st_mtime_ns - result.st_mtime_ns) / 1e6)
                time.sleep(2 if len(stale_lags_ms) == 1 else 0)
                if len(stale_lags_ms) == 1:
                    print("2 s later, the first such mtime is unchanged:",
                          client.stat(target).st_mtime_ns == result.st_mtime_ns)
        check_condition(not stale_lags_ms,
                        f"after {len(stale_lags_ms)} of 200 creates, the directory's mtime was older than the start of "
                        "the create; "
                        f"it was up to {max(stale_lags_ms, default=0):.1f} ms before the new file's "
                        "mtime")


run_reproduction(run_scenario)
