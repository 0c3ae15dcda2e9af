"""Two workers on two mounts both claim one file with the same rename.

Steps: start two mounts. For each of up to 3,000 files, one worker
for each mount calls rename("todo/N", "claimed/N") at about the same time. Two more processes on each mount call stat on
an unrelated file.
Expected: at most one rename of each file succeeds.
"""
import multiprocessing
import os
import random
import signal
import time

from harness import capture_result, check_condition, run_reproduction, start_process

FILE_COUNT = 3000
DURATION_S = 20


def claim_files(mount_point, barrier, is_stopped):
    results = []
    os.chdir(mount_point)
    for index in range(FILE_COUNT):
        barrier.wait()
        should_stop = is_stopped.value
        time.sleep(random.uniform(0, 0.004))
        results.append(capture_result(os.rename, f"todo/{index}", f"claimed/{index}"))
        if barrier.wait() == 0 and should_stop:
            is_stopped.value = 2
        barrier.wait()
        if is_stopped.value == 2:
            break
    return results


def poll_file(path, is_stopped):
    descriptor = os.open(path, os.O_PATH)
    while not is_stopped.value:
        os.fstat(descriptor)
        time.sleep(0.0001)


def race_renames(deployment):
    deployment.start_cluster()
    mount_points = [deployment.start_mount(name) for name in "ab"]
    with deployment.open_client() as client:
        for path in ("/todo", "/claimed"):
            client.mkdir(path)
        client.create("/unrelated")
        client.create_many([f"/todo/{index}" for index in range(FILE_COUNT)])
    barrier, is_stopped = multiprocessing.Barrier(2), multiprocessing.Value("i", 0)
    for mount_point in mount_points * 2:
        start_process(poll_file, mount_point / "unrelated", is_stopped)
    waiters = [start_process(claim_files, mount_point, barrier, is_stopped) for mount_point in mount_points]
    signal.signal(signal.SIGALRM, lambda *_: setattr(is_stopped, "value", 1))
    signal.alarm(DURATION_S)
    pairs = list(zip(*(wait() for wait in waiters)))
    print("errors:", {result for pair in pairs for result in pair} - {None})
    duplicate_count = pairs.count((None, None))
    check_condition(duplicate_count == 0, f"both renames succeeded for {duplicate_count} of {len(pairs)} files")


run_reproduction(race_renames)
