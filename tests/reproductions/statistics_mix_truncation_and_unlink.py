"""The direct statistics of a directory can have a byte count that no subset of its mutations explains.

1. /target has one file of 1,000 bytes that never changes.
2. A file of 100 bytes is renamed into /target from another shard, so its inode stays there.
3. After that rename is acknowledged, one client sets the file's size to 900 and then unlinks it.
4. Meanwhile two sessions stat /target, and three others rename files between other directories. There is no fault.
5. Steps 2 and 3 repeat for up to 30 s. Only stats that began after the rename and ended before the next one count.

Expected: (file_count, bytes) is (2, 1100), (2, 1900) or (1, 1000). The fault gives (1, 200).
With --control, step 3 does not change the size.
"""
import collections
import itertools
import multiprocessing
import sys
import time

from harness import check_condition, fieldlock, run_reproduction, start_process

EXPECTED_STATISTICS = {(2, 1100), (2, 1900), (1, 1000)}


def get_shard(inode):
    return inode >> 52


def run_scenario(deployment):
    deployment.start_cluster()
    time.sleep(2)
    with deployment.open_client() as writer:
        directories = {get_shard(inode): inode for inode in (writer.mkdir(f"/d{index}") for index in range(12))}
        target, *sources = directories.values()
        writer.truncate(writer.create((target, "constant")), 1000)
        subdirectory = writer.mkdir((target, "subdirectory"))
    # It is odd while only step 3 can be in flight.
    phase = multiprocessing.RawValue("q", 0)
    deadline = multiprocessing.RawValue("d", time.monotonic() + 30)

    def read_statistics():
        counts = collections.Counter()
        with deployment.open_client() as reader:
            while time.monotonic() < deadline.value:
                start_phase = phase.value
                result = reader.stat(target, groups=fieldlock.Groups.DIRSTAT)
                if start_phase % 2 == 1 and phase.value == start_phase:
                    counts[result.file_count, result.st_size] += 1
                    if (result.file_count, result.st_size) not in EXPECTED_STATISTICS:
                        deadline.value = 0
        return counts

    def rename_other_file(name):
        """The inode is on the shard of /target, so the gather's read of that shard waits for these renames."""
        with deployment.open_client() as client:
            client.create((subdirectory, name))
            for old_parent, new_parent in itertools.pairwise(itertools.chain([subdirectory], itertools.cycle(sources))):
                if time.monotonic() > deadline.value:
                    return collections.Counter()
                client.rename((old_parent, name), (new_parent, name))

    waiters = [start_process(read_statistics) for _ in range(2)]
    waiters += [start_process(rename_other_file, f"other{index}") for index in range(3)]
    with deployment.open_client() as writer:
        while time.monotonic() < deadline.value:
            source = sources[phase.value // 2 % len(sources)]
            inode = writer.create((source, "new"))
            writer.truncate(inode, 100)
            writer.rename((source, "new"), (target, "file"))
            phase.value += 1
            if "--control" not in sys.argv:
                writer.truncate(inode, 900)
            writer.unlink((target, "file"))
            time.sleep(0.005)
            phase.value += 1
    counts = sum((wait_for_counts() for wait_for_counts in waiters), collections.Counter())
    check_condition(set(counts) <= EXPECTED_STATISTICS,
                    f"during {phase.value // 2} unlinks, stats gave (file_count, bytes): {dict(counts)}")


run_reproduction(run_scenario)
