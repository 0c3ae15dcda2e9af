"""Two mounts that append to a removed file under a file lock do not see each other's records.

Steps: mounts A and B have a file open, and A removes it. Each takes an flock, appends a record and unlocks. Each then
reads the file under the lock.
Expected: both read both records. --control keeps the name.
"""
import fcntl
import os
import sys

from harness import check_condition, run_reproduction


def run_locked(descriptor, function, *arguments):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    result = function(descriptor, *arguments)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    return result


def run_steps(deployment):
    deployment.start_cluster()
    paths = [deployment.start_mount(name) / "file" for name in "ab"]
    paths[0].write_bytes(b"0")
    descriptors = [os.open(path, os.O_RDWR | os.O_APPEND) for path in paths]
    if "--control" not in sys.argv:
        paths[0].unlink()
    for descriptor, record in zip(descriptors, (b"a", b"b")):
        run_locked(descriptor, os.write, record)
    contents = [run_locked(descriptor, os.pread, 10, 0) for descriptor in descriptors]
    check_condition(contents == [b"0ab"] * 2, f"the mounts read {contents}")


run_reproduction(run_steps)
