"""After a lost lock of a mapped file named *-lock, its mount hides and then overwrites the next holder's synced writes.

Steps: processes keep counters in a shared mapping of "jobs-lock", under flock. One on mount A takes the lock and
stores to counter 0. A is paused beyond the lock lease. A process on B takes the lock, sets counter 1 to 7, syncs and
unlocks. A resumes, and its process gets EIO from msync, and exits. A monitor on A has the file open throughout. A new
process on A takes the lock, reads the counters, sets counter 2 to 9, syncs and unlocks.
Expected: it reads [0, 7, 0], and the file ends with [0, 7, 9]. --control names the file "jobs.lock".
"""
import fcntl
import mmap
import multiprocessing
import os
import signal
import sys

from harness import capture_result, check_condition, run_reproduction, start_process

FILE_NAME = "jobs.lock" if "--control" in sys.argv else "jobs-lock"


def set_counter(path, index, value, barrier=None):
    """Returns the previous counters, and the error of msync or None."""
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, mmap.PAGESIZE)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    counters = list(mapping[:3])
    mapping[index] = value
    if barrier:
        barrier.wait()
        barrier.wait()
    error_name = capture_result(mapping.flush)
    capture_result(fcntl.flock, descriptor, fcntl.LOCK_UN)
    return counters, error_name


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / FILE_NAME, deployment.start_mount("b") / FILE_NAME
    path_a.write_bytes(bytes(mmap.PAGESIZE))
    os.open(path_a, os.O_RDONLY)  # The monitor's descriptor.
    barrier = multiprocessing.Barrier(2)
    wait_for_first_holder = start_process(set_counter, path_a, 0, 5, barrier)
    barrier.wait()
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    check_condition(set_counter(path_b, 1, 7) == ([0, 0, 0], None), "the holder on B synced counter 1")
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    barrier.wait()
    print("first holder:", wait_for_first_holder())
    counters, error_name = start_process(set_counter, path_a, 2, 9)()
    check_condition(counters == [0, 7, 0], f"the new holder on A read {counters}, and its msync gave {error_name}")
    counters = list(path_b.read_bytes()[:3])
    check_condition(counters == [0, 7, 9], f"the file has {counters}")


run_reproduction(run_steps)
