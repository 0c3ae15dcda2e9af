"""A stat returns a link count that the file never had.

1. A file has 16 links. One writer adds a link in another shard's directory, waits for the reply, and then removes
   a link on the inode's shard. It then does the same in the other direction. So the count is always 16 or 17.
2. Six other writers only rename their own links of that file between directories.
3. Three sessions read the link count with stat, or with --list from a listing. There is no fault.

Expected: every read gives 16 or 17. The fault gives 15: the unlink without the link that returned before it.
With --control, the writer calls stat between its link and its unlink, so that the shard has applied the link.
"""
import collections
import multiprocessing
import sys
import time

from harness import check_condition, fieldlock, run_reproduction, start_process

LINK_COUNT = 16
RENAMER_COUNT = 6
EXPECTED_COUNTS = {LINK_COUNT, LINK_COUNT + 1}


def run_scenario(deployment):
    deployment.start_cluster()
    with deployment.open_client() as client:
        home = client.mkdir("/home")
        others = [inode for index in range(16) if (inode := client.mkdir(f"/other{index}")) >> 52 != home >> 52]
        listed = client.mkdir("/listed")
        inode = client.create((home, "rotated"))
        for index in range(LINK_COUNT - 2):
            client.link(inode, (others[index % RENAMER_COUNT], f"link{index}"))
        client.link(inode, (listed, "file"))
    deadline = multiprocessing.RawValue("d", time.monotonic() + 30)

    def rotate_link():
        with deployment.open_client() as writer:
            while time.monotonic() < deadline.value:
                for source, destination in ((home, others[-1]), (others[-1], home)):
                    writer.link(inode, (destination, "rotated"))
                    if "--control" in sys.argv:
                        writer.stat(inode, groups=fieldlock.Groups.LINK)
                    writer.unlink((source, "rotated"))
        return collections.Counter()

    def rename_link(index):
        first, second = (others[index], f"link{index}"), (others[index + 1], f"link{index}")
        with deployment.open_client() as writer:
            while time.monotonic() < deadline.value:
                writer.rename(first, second)
                writer.rename(second, first)
        return collections.Counter()

    def read_link_counts():
        counts = collections.Counter()
        with deployment.open_client() as reader:
            while time.monotonic() < deadline.value:
                if "--list" in sys.argv:
                    result = next(reader.scandir(listed, groups=fieldlock.Groups.LINK)).stat
                else:
                    result = reader.stat(inode, groups=fieldlock.Groups.LINK)
                counts[result.st_nlink] += 1
                if result.st_nlink not in EXPECTED_COUNTS:
                    deadline.value = 0
        return counts

    waiters = [start_process(rotate_link), *(start_process(rename_link, index) for index in range(RENAMER_COUNT)),
               *(start_process(read_link_counts) for _ in range(3))]
    counts = sum((wait_for_counts() for wait_for_counts in waiters), collections.Counter())
    check_condition(set(counts) <= EXPECTED_COUNTS, f"reads by st_nlink: {dict(counts)}")


run_reproduction(run_scenario)
