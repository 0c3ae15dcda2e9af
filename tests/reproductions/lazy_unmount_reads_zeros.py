"""A mount that has no path to an open file misses its truncation on another mount.

Steps: processes on mount A open a file of the letter x. Then A is unmounted lazily, or A lacks CAP_DAC_READ_SEARCH and
the file's name there is removed. Mount B repeatedly truncates and refills the file, by a second name. The processes
keep calling fstat and reading.
Expected: no read returns a zero, and none fails. --control keeps the mount point and the name.
"""
import multiprocessing
import os
import subprocess
import sys
import time

from harness import check_condition, run_reproduction, start_process

ROUND_COUNT = 100
FULL_SIZE, TRUNCATED_SIZE = 20000, 5000


def count_bad_reads(descriptor, is_stopped, should_stat):
    bad_read_count = 0
    while not is_stopped.value:
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        if should_stat:
            os.fstat(descriptor)
        bad_read_count += 0 in os.pread(descriptor, 10000, 0)
    return bad_read_count


def check_reads(path_a, path_b, remove_path):
    path_b.write_bytes(b"x" * FULL_SIZE)
    os.link(path_b, path_b.with_name(path_a.name))
    readers = [os.open(path_a, os.O_RDONLY) for _ in range(3)]
    if "--control" not in sys.argv:
        remove_path(path_a)
    is_stopped = multiprocessing.RawValue("b", False)
    waiters = [start_process(count_bad_reads, reader, is_stopped, index > 0) for index, reader in enumerate(readers)]
    writer = os.open(path_b, os.O_WRONLY)
    for _ in range(ROUND_COUNT):
        os.ftruncate(writer, TRUNCATED_SIZE)
        time.sleep(0.01)
        os.pwrite(writer, b"x" * (FULL_SIZE - TRUNCATED_SIZE), TRUNCATED_SIZE)
        os.fsync(writer)
        time.sleep(0.01)
    is_stopped.value = True
    bad_read_count = sum(wait() for wait in waiters)
    for descriptor in (*readers, writer):
        os.close(descriptor)
    return bad_read_count


def unmount_lazily(path):
    subprocess.run(["umount", "--lazy", path.parent], check=True)


def run_scenario(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    deployment.drop_search_capability()
    unprivileged_mount = deployment.start_mount("unprivileged")
    counts = {"lazy unmount": check_reads(mount_a / "link1", mount_b / "file1", unmount_lazily),
              "removed name": check_reads(unprivileged_mount / "link2", mount_b / "file2", os.unlink)}
    check_condition(not any(counts.values()), f"reads with zeros, beside {ROUND_COUNT} truncations: {counts}")


run_reproduction(run_scenario)
