"""Increments a counter under file locks from three mounts while mounts and servers are paused and killed.

It checks that no two holds with a successful unlock overlap, and that each of them sees all earlier increments.
Usage, as root: file_locks.py FIELDLOCK_EXECUTABLE WORK_DIRECTORY BASE_PORT DURATION_S SEED
"""
import collections
import errno
import fcntl
import itertools
import multiprocessing
import os
import pathlib
import random
import sys
import time

from deployment import Deployment

MOUNT_COUNT = 3
LOCK_FUNCTIONS = (fcntl.flock, fcntl.lockf)
FAULT_KINDS = ("pause_mount", "pause_mount", "kill_mount", "pause_server", "kill_server", "kill_all_servers")
# Faults last up to three times this, so some outlast the lock lease of 10 s.
FAULT_UNIT_S = 5

Hold = collections.namedtuple("Hold", "start_time end_time value")


def increment_counter(path, set_lock):
    with open(path, "r+b", buffering=0) as file:
        set_lock(file, fcntl.LOCK_EX)
        start_time = time.monotonic()
        value = int(file.read()) + 1
        time.sleep(0.02)
        os.pwrite(file.fileno(), b"%d" % value, 0)
        end_time = time.monotonic()
        set_lock(file, fcntl.LOCK_UN)
    return Hold(start_time, end_time, value)


def run_worker(mount_point, set_lock, deadline):
    holds, error_counts = [], collections.Counter()
    while time.monotonic() < deadline:
        try:
            holds.append(increment_counter(mount_point / set_lock.__name__, set_lock))
        except OSError as error:
            error_counts[errno.errorcode[error.errno]] += 1
            time.sleep(0.2)
    return set_lock, holds, error_counts


def check_holds(results):
    for set_lock in LOCK_FUNCTIONS:
        holds = sorted(hold for function, worker_holds, _ in results if function is set_lock for hold in worker_holds)
        assert len(holds) > 1, f"{set_lock.__name__} succeeded {len(holds)} times"
        for earlier, later in itertools.pairwise(holds):
            assert earlier.end_time < later.start_time, f"{set_lock.__name__}: {earlier} overlaps {later}"
            assert earlier.value < later.value, f"{set_lock.__name__}: {later} missed the write of {earlier}"
        print(f"{set_lock.__name__}: {len(holds)} holds")
    print(f"errors: {dict(sum((counts for *_, counts in results), collections.Counter()))}")


def main():
    executable, directory = sys.argv[1], pathlib.Path(sys.argv[2])
    base_port, duration_s, seed = map(int, sys.argv[3:])
    generator = random.Random(seed)
    deployment = Deployment(executable, directory, MOUNT_COUNT)
    try:
        deployment.start(base_port, lease_ms=1500)
        deployment.lease_s = FAULT_UNIT_S
        for set_lock in LOCK_FUNCTIONS:
            (deployment.mount_points[0] / set_lock.__name__).write_text("0")
        deadline = time.monotonic() + duration_s
        arguments = list(itertools.product(deployment.mount_points, LOCK_FUNCTIONS, [deadline]))
        with multiprocessing.Pool(len(arguments)) as pool:
            results = pool.starmap_async(run_worker, arguments, chunksize=1)
            while time.monotonic() < deadline:
                time.sleep(1)
                print(deployment.inject_fault(generator.choice(FAULT_KINDS), generator))
            check_holds(results.get(timeout=120))
    finally:
        exit_codes = deployment.stop()
    assert not any(exit_codes), f"the mounts have exit codes {exit_codes}"


if __name__ == "__main__":
    main()
