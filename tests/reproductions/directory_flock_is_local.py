"""An exclusive flock on a directory does not exclude another mount.

Steps: lock a directory on mount A, and then on mount B without waiting.
Expected: the second call fails with EAGAIN, as on a local file system. With --control, both calls are on A.
"""
import fcntl
import os
import sys

from harness import capture_result, compare_with_local


def lock_twice(directory_a, directory_b):
    paths = directory_a, directory_a if "--control" in sys.argv else directory_b
    return [capture_result(fcntl.flock, os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB) for path in paths]


compare_with_local(lock_twice)
