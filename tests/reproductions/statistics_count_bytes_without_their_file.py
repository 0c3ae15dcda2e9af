"""The direct statistics of a directory count a file's bytes but not the file, if it is empty at its unlink or rename.

1. /target has one file of 1,000 bytes that never changes. The other file has its inode on another shard.
2. Removal: that file has 100 bytes and is in /target. One client truncates it to 0 bytes, and then unlinks it.
   Arrival: that file is empty. One client renames it into /target, and then sets its size to 100.
3. Meanwhile three sessions stat /target, and four rename files between other directories. There is no fault.
4. Each case repeats for up to 30 s. Only stats that overlap no other mutation of /target than those of step 2 count.

Expected: (file_count, bytes) is (1, 1000) or has 2 files. The fault gives (1, 1100).
With --control, the file has 1 byte instead of 0.
"""
import collections
import itertools
import multiprocessing
import sys
import time

from harness import check_condition, fieldlock, run_reproduction, start_process

SMALL_SIZE = 1 if "--control" in sys.argv else 0
EXPECTED_STATISTICS = {(1, 1000), (2, 1000 + SMALL_SIZE), (2, 1100)}


def run_case(deployment, case):
    with deployment.open_client() as writer:
        directories = {inode >> 52: inode for inode in (writer.mkdir(f"/{case}{index}") for index in range(12))}
        target, source, *other_directories = directories.values()
        writer.truncate(writer.create((target, "constant")), 1000)
        # The gather's read of this directory's shard waits for the renames of the files that were created in it.
        delayed_directory = writer.mkdir((target, "subdirectory")) if case == "removal" else source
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
        with deployment.open_client() as client:
            client.create((delayed_directory, name))
            parents = itertools.chain([delayed_directory], itertools.cycle(other_directories))
            for old_parent, new_parent in itertools.pairwise(parents):
                if time.monotonic() > deadline.value:
                    return collections.Counter()
                client.rename((old_parent, name), (new_parent, name))

    waiters = [start_process(read_statistics) for _ in range(3)]
    waiters += [start_process(rename_other_file, f"other{index}") for index in range(4)]
    with deployment.open_client() as writer:
        while time.monotonic() < deadline.value:
            inode = writer.create((source, "new"))
            writer.truncate(inode, 100 if case == "removal" else SMALL_SIZE)
            if case == "removal":
                writer.rename((source, "new"), (target, "file"))
            phase.value += 1
            time.sleep(0.003)
            if case == "removal":
                writer.truncate(inode, SMALL_SIZE)
                writer.unlink((target, "file"))
            else:
                writer.rename((source, "new"), (target, "file"))
                writer.truncate(inode, 100)
            time.sleep(0.005)
            phase.value += 1
            if case == "arrival":
                writer.unlink((target, "file"))
    counts = sum((wait_for_counts() for wait_for_counts in waiters), collections.Counter())
    check_condition(set(counts) <= EXPECTED_STATISTICS,
                    f"during {phase.value // 2} {case}s, stats gave (file_count, bytes): {dict(counts)}")


def run_scenario(deployment):
    deployment.start_cluster()
    time.sleep(2)
    for case in ("removal", "arrival"):
        run_case(deployment, case)


run_reproduction(run_scenario)
