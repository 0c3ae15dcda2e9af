"""The file count of a directory omits a name that always exists, while a temporary file replaces it.

1. /target has "constant" (1,000 bytes) and "file" (100 bytes), whose inode is on another shard.
2. One client creates /target/tmp, and then renames it over /target/file.
3. Meanwhile three sessions stat /target, and six rename files between other directories.
   The server of those is paused for 0.2 s around step 2. That only widens the race, which also occurs without a fault.
4. Steps 1 and 2 repeat for up to 30 s. Only stats that overlap no other mutation of /target than those of step 2 count.

Expected: the file count is 2 or 3. The fault gives 1.
With --control, /target/tmp is created before the stats that count.
"""
import collections
import itertools
import json
import multiprocessing
import signal
import sys
import threading
import time

from harness import check_condition, fieldlock, run_reproduction, start_process

EXPECTED_STATISTICS = {(2, 1100), (3, 1100), (2, 1000)}


def run_scenario(deployment):
    deployment.start_cluster()
    time.sleep(2)
    with deployment.open_client() as writer:
        directories = {inode >> 52: (inode, path) for path in map("/d{}".format, range(32))
                       for inode in [writer.mkdir(path)]}
        servers = {inode: json.loads(deployment.run_cli("locate", "--json", "--uid", 0, path).stdout)["server"]
                   for inode, path in directories.values()}
        target, source, *_ = (inode for inode, server in servers.items() if server != 2)
        other_directories = [inode for inode, server in servers.items() if server == 2]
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
        """The inode is on the shard of the replaced file, whose answer to a gather waits for these renames."""
        with deployment.open_client() as client:
            client.create((source, name))
            parents = itertools.chain([source], itertools.cycle(other_directories))
            for old_parent, new_parent in itertools.pairwise(parents):
                if time.monotonic() > deadline.value:
                    return collections.Counter()
                client.rename((old_parent, name), (new_parent, name))

    waiters = [start_process(read_statistics) for _ in range(3)]
    waiters += [start_process(rename_other_file, f"other{index}") for index in range(6)]
    paused_server = deployment.server_processes[2]
    while time.monotonic() < deadline.value:
        with deployment.open_client() as writer:  # Some of the sessions are not on the paused server.
            writer.truncate(writer.create((source, "new")), 100)
            writer.rename((source, "new"), (target, "file"))
            if "--control" in sys.argv:
                writer.create((target, "tmp"))
            phase.value += 1
            time.sleep(0.05)
            paused_server.send_signal(signal.SIGSTOP)
            threading.Timer(0.2, paused_server.send_signal, [signal.SIGCONT]).start()
            time.sleep(0.03)
            if "--control" not in sys.argv:
                writer.create((target, "tmp"))
            writer.rename((target, "tmp"), (target, "file"))
            time.sleep(0.3)
            phase.value += 1
    counts = sum((wait_for_counts() for wait_for_counts in waiters), collections.Counter())
    check_condition(set(counts) <= EXPECTED_STATISTICS,
                    f"during {phase.value // 2} replacements, stats gave (file_count, bytes): {dict(counts)}")


run_reproduction(run_scenario)
