"""The statistics of a directory omit an acknowledged unlink of a file with two links, beside a rename.

1. A file of 100 bytes has two links: the oldest in /other, and /job/target/link.
   Its inode, /job/target and /job/done are on one shard, as subdirectories are by default.
2. Unlink the oldest link, which moves the bytes to /job/target. Once that has returned,
   rename /job/target/link to /job/done/link.
3. Three sessions stat /job/target. Only stats that begin after the unlink has returned count.
4. Steps 1 and 2 repeat for up to 30 s. There is no fault.

Expected: (file_count, bytes) is (1, 100) or (0, 0). The fault gives (1, 0), the state before the unlink.
With --control, a stat of /job/target precedes the rename, so that the shard has applied the unlink.
"""
import collections
import multiprocessing
import sys
import time

from harness import check_condition, fieldlock, run_reproduction, start_process

EXPECTED_STATISTICS = {(1, 100), (0, 0)}


def run_scenario(deployment):
    deployment.start_cluster()
    phase = multiprocessing.RawValue("q", 0)  # Odd during the rename.
    deadline = multiprocessing.RawValue("d", time.monotonic() + 30)

    def read_statistics():
        counts = collections.Counter()
        with deployment.open_client() as reader:
            while time.monotonic() < deadline.value:
                start_phase = phase.value
                result = reader.stat("/job/target", groups=fieldlock.Groups.DIRSTAT)
                if start_phase % 2 == 1 and phase.value == start_phase:
                    counts[result.file_count, result.st_size] += 1
                    if (result.file_count, result.st_size) not in EXPECTED_STATISTICS:
                        deadline.value = 0
        return counts

    with deployment.open_client() as writer:
        writer.mkdir("/job")
        target, done = writer.mkdir("/job/target"), writer.mkdir("/job/done")
        other = next(inode for index in range(8) if (inode := writer.mkdir(f"/other{index}")) >> 52 != target >> 52)
        inode = writer.create((done, "link"))
        writer.truncate(inode, 100)
    waiters = [start_process(read_statistics) for _ in range(3)]
    with deployment.open_client() as writer:
        while time.monotonic() < deadline.value:
            writer.rename((done, "link"), (other, "file"))
            writer.link(inode, (target, "link"))
            time.sleep(0.003)
            writer.unlink((other, "file"))
            if "--control" in sys.argv:
                writer.stat(target, groups=fieldlock.Groups.DIRSTAT)
            phase.value += 1
            writer.rename((target, "link"), (done, "link"))
            time.sleep(0.003)
            phase.value += 1
    counts = sum((wait_for_counts() for wait_for_counts in waiters), collections.Counter())
    check_condition(set(counts) <= EXPECTED_STATISTICS,
                    f"during {phase.value // 2} rounds, stats gave (file_count, bytes): {dict(counts)}")


run_reproduction(run_scenario)
