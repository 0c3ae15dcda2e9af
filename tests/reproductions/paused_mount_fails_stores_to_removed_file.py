"""A mount that is paused during a writeback of a removed file blocks other mounts' writebacks beyond its leases.

Steps: three mounts open a file, which is then removed. A process on mount a locks it with flock, stores into a mapping
and calls msync. Mount a is paused during that call. A process on mount b gets the flock once a's lease has expired,
stores into its own mapping and calls msync.
Expected: msync succeeds, and the next holder, on mount c, reads the store.
With --control, the file is not removed.
"""
import fcntl
import mmap
import os
import signal
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

FILE_BYTES = 8 << 20
ROUND_COUNT = 4


def store_repeatedly(path, sender):
    descriptor = os.open(path, os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    mapping = mmap.mmap(descriptor, FILE_BYTES)
    if "--control" not in sys.argv:
        path.unlink()
    for value in range(1, 4):
        mapping[:] = bytes([value]) * FILE_BYTES
        if value == 3:
            os.write(sender, b"x")
        capture_result(mapping.flush)


def run_scenario(deployment):
    deployment.start_cluster(1)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b", timeout_ms=10000)
    mount_c = deployment.start_mount("c")
    for index in range(ROUND_COUNT):
        (mount_a / str(index)).write_bytes(bytes(FILE_BYTES))
        descriptor = os.open(mount_b / str(index), os.O_RDWR)
        reader_descriptor = os.open(mount_c / str(index), os.O_RDWR)
        receiver, sender = os.pipe()
        wait_for_writer = start_process(store_repeatedly, mount_a / str(index), sender)
        os.read(receiver, 1)
        time.sleep(0.003)
        deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with mmap.mmap(descriptor, 4096) as mapping:
            mapping[:3] = b"new"
            start_time = time.monotonic()
            result = capture_result(mapping.flush)
            duration_s = time.monotonic() - start_time
        capture_result(fcntl.flock, descriptor, fcntl.LOCK_UN)
        fcntl.flock(reader_descriptor, fcntl.LOCK_EX)
        stored_bytes = os.pread(reader_descriptor, 3, 0)
        os.close(reader_descriptor)
        check_condition(result is None and stored_bytes == b"new",
                        f"msync returned {result} after {duration_s:.1f} s, and the next holder read {stored_bytes}")
        capture_result(os.close, descriptor)
        deployment.mount_processes["a"].send_signal(signal.SIGCONT)
        wait_for_writer()
        if result is not None:
            return


run_reproduction(run_scenario)
