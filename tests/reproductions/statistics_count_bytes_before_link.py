"""The direct statistics of a directory count a file's bytes but not the file, while `link` and `unlink` move it there.

1. /target has one file of 1,000 bytes that never changes. /source, on another shard, has a file of 100 bytes.
2. One client links that file into /target, and then unlinks its old name.
3. Meanwhile three sessions stat /target, and four rename files between other directories. There is no fault.
4. Steps 1 and 2 repeat for up to 30 s. Only stats that overlap no other mutation of /target than those of step 2 count.

Expected: (file_count, bytes) is (1, 1000), (2, 1000) or (2, 1100). The fault gives (1, 1100).
With --control, step 2 is a rename.
"""
import collections
import itertools
import multiprocessing
import sys
import time

from harness import check_condition, fieldlock, run_reproduction, start_process

EXPECTED_STATISTICS = {(1, 1000), (2, 1000), (2, 1100)}


def run_scenario(deployment):
    deployment.start_cluster()
    time.sleep(2)
    with deployment.open_client() as writer:
        directories = {inode >> 52: inode for inode in (writer.mkdir(f"/d{index}") for index in range(12))}
        target, source, *other_directories = directories.values()
        writer.truncate(writer.create((target, "constant")), 1000)
    phase = multiprocessing.RawValue("q", 0)  # Odd during step 2.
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
        """The inode is on the shard of the moved file, whose answer to a gather waits for these renames."""
        with deployment.open_client() as client:
            client.create((source, name))
            parents = itertools.chain([source], itertools.cycle(other_directories))
            for old_parent, new_parent in itertools.pairwise(parents):
                if time.monotonic() > deadline.value:
                    return collections.Counter()
                client.rename((old_parent, name), (new_parent, name))

    waiters = [start_process(read_statistics) for _ in range(3)]
    waiters += [start_process(rename_other_file, f"other{index}") for index in range(4)]
    with deployment.open_client() as writer:
        while time.monotonic() < deadline.value:
            writer.truncate(writer.create((source, "new")), 100)
            phase.value += 1
            time.sleep(0.003)
            if "--control" in sys.argv:
                writer.rename((source, "new"), (target, "file"))
            else:
                writer.link((source, "new"), (target, "file"))
                writer.unlink((source, "new"))
            time.sleep(0.005)
            phase.value += 1
            writer.unlink((target, "file"))
    counts = sum((wait_for_counts() for wait_for_counts in waiters), collections.Counter())
    check_condition(set(counts) <= EXPECTED_STATISTICS,
                    f"during {phase.value // 2} moves, stats gave (file_count, bytes): {dict(counts)}")


run_reproduction(run_scenario)
