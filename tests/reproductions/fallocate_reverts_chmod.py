"""An acknowledged chmod 600 is undone by an fallocate on another mount, which writes back the old mode without setgid.

Steps: the owner of a file calls posix_fallocate and fstat in a loop on mount A. On mount B, root repeats: chmod 2775,
chmod 600, sleep 50 ms, stat.
Expected: each stat shows 600, as in a local directory. An fallocate can only clear the setgid bit.
--control: the first chmod sets 775, without the setgid bit.
"""
import collections
import multiprocessing
import os
import sys
import time

from harness import compare_with_local, run_as_user, start_process

FIRST_MODE = 0o775 if "--control" in sys.argv else 0o2775
ROUND_COUNT = 150


def change_mode_beside_fallocate(directory_a, directory_b):
    path = directory_b / "file"
    path.write_text("xxxx")
    os.chown(path, 1000, 1000)
    is_stopped = multiprocessing.RawValue("i", 0)

    def allocate_repeatedly():
        descriptor = os.open(directory_a / "file", os.O_WRONLY)
        while not is_stopped.value:
            os.posix_fallocate(descriptor, 0, 4)
            os.fstat(descriptor)

    wait_for_allocations = start_process(run_as_user, 1000, allocate_repeatedly)
    modes = collections.Counter()
    for _ in range(ROUND_COUNT):
        os.chmod(path, FIRST_MODE)
        os.chmod(path, 0o600)
        time.sleep(0.05)
        modes[f"{os.stat(path).st_mode & 0o7777:o}"] += 1
    is_stopped.value = 1
    if error_name := wait_for_allocations():
        raise RuntimeError(f"the loop of fallocate ended with {error_name}")
    return dict(modes)


compare_with_local(change_mode_beside_fallocate)
