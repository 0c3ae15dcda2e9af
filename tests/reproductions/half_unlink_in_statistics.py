"""The direct statistics of a directory can include half of one unlink.

1. A file of 100 bytes is renamed into the empty directory /target from another shard, so its inode stays there.
2. After that rename is acknowledged, one unlink removes it. Meanwhile two sessions stat /target. Nothing else changes.
3. Steps 1 and 2 repeat for 15 s. Only stats that began after the rename and ended before the next one count.

Expected: (file_count, bytes) is (1, 100) without the unlink, or (0, 0) with it.
With --control, the file is created in /target, so the name and the inode are on one shard.
"""
import collections
import multiprocessing
import sys
import time

from harness import check_condition, fieldlock, run_reproduction, start_process


def get_shard(inode):
    return inode >> 52


def run_scenario(deployment):
    deployment.start_cluster()
    time.sleep(2)
    with deployment.open_client() as writer:
        directories = {get_shard(inode): inode for inode in (writer.mkdir(f"/d{index}") for index in range(12))}
    target, *sources = directories.values()
    # It is odd while only the unlink can be in flight.
    phase = multiprocessing.RawValue("q", 0)
    deadline = time.monotonic() + 15

    def read_statistics():
        counts = collections.Counter()
        with deployment.open_client() as reader:
            while time.monotonic() < deadline:
                start_phase = phase.value
                result = reader.stat(target, groups=fieldlock.Groups.DIRSTAT)
                if start_phase % 2 == 1 and phase.value == start_phase:
                    counts[result.file_count, result.st_size] += 1
        return counts

    waiters = [start_process(read_statistics) for _ in range(2)]
    with deployment.open_client() as writer:
        while time.monotonic() < deadline:
            source = target if "--control" in sys.argv else sources[phase.value // 2 % len(sources)]
            writer.truncate(writer.create((source, "new")), 100)
            writer.rename((source, "new"), (target, "file"))
            phase.value += 1
            writer.unlink((target, "file"))
            time.sleep(0.003)
            phase.value += 1
    counts = sum((wait_for_counts() for wait_for_counts in waiters), collections.Counter())
    check_condition(set(counts) <= {(1, 100), (0, 0)},
                    f"during {phase.value // 2} unlinks, stats gave (file_count, bytes): {dict(counts)}")


run_reproduction(run_scenario)
