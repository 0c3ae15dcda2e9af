"""Neither SIGKILL nor the timeout ends a write that waits for the copy after a lost write lock.

Steps: mount A writes a file of 100 extents, and is killed while it has the write lock. Mount B has a timeout of 4 s,
and a slow data directory: strace delays each of its sendfile and copy_file_range calls by 100 ms. A process on B writes
one byte. In one case it gets SIGKILL after 4 s; in the other, the duration of its write is measured.
Expected: the killed process exits within 2 s (promised: 0.2 s), and the other write ends within two timeouts.
With --control, A closes the files before it is killed.
"""
import multiprocessing
import os
import signal
import subprocess
import sys
import time

from harness import capture_result, check_condition, measure_duration_s, run_reproduction, start_process

TIMEOUT_S = 4


def write_byte(path):
    descriptor = os.open(path, os.O_WRONLY)
    start_time = time.monotonic()
    return capture_result(os.pwrite, descriptor, b"b", 0), time.monotonic() - start_time


def hold_write_locks(paths, is_ready):
    descriptors = [os.open(path, os.O_WRONLY) for path in paths]
    while True:
        for descriptor in descriptors:
            if capture_result(os.pwrite, descriptor, b"a", 0) != 1:
                return
        is_ready.set()
        time.sleep(0.005)


def write_after_crash(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b", timeout_ms=TIMEOUT_S * 1000)
    names = ("killed", "timed")
    for name in names:
        with open(mount_a / name, "wb", buffering=0) as file:
            for index in range(100):
                os.pwrite(file.fileno(), b"a" * 4096, index << 20)
    subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=sendfile,copy_file_range", "-e",
                      "inject=sendfile,copy_file_range:delay_enter=100000", "-p",
                      str(deployment.mount_processes["b"].pid)])
    time.sleep(1)
    if "--control" not in sys.argv:
        is_ready = multiprocessing.Event()
        start_process(hold_write_locks, [mount_a / name for name in names], is_ready)
        is_ready.wait()
    deployment.stop_mount("a", signal.SIGKILL)

    wait_for_write = start_process(write_byte, mount_b / "timed")
    writer = multiprocessing.get_context("fork").Process(target=write_byte, args=(mount_b / "killed",))
    writer.start()
    time.sleep(TIMEOUT_S)
    writer.kill()
    exit_duration_s = measure_duration_s(writer.join)
    check_condition(exit_duration_s < 2, f"the writer exited {exit_duration_s:.1f} s after SIGKILL")
    result, duration_s = wait_for_write()
    check_condition(duration_s < 2 * TIMEOUT_S,
                    f"the write returned {result} after {duration_s:.1f} s, with a timeout of {TIMEOUT_S} s")


run_reproduction(write_after_crash)
