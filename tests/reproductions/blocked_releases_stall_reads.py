"""Closes of one file whose writer waits block the reads of unrelated files on that mount.

Steps: on mount A, a reader has one file open 16 times. A library client holds a grant on that file's size and is
paused. A process on A writes to the file, and so waits for one lease (here 6 s). The reader closes its descriptors.
Another process then reads an unrelated file.
Expected: the unrelated read takes under half a lease. With --control, the reader does not close its descriptors.
"""
import multiprocessing
import os
import re
import signal
import sys
import time

from harness import check_condition, measure_duration_s, run_reproduction, start_process

LEASE_S = 6


def hold_size_grant(deployment, is_ready):
    client = deployment.open_client()
    for _ in range(3):
        client.stat("/contended")
    is_ready.set()
    os.kill(os.getpid(), signal.SIGSTOP)


def read_beside_closes(deployment):
    deployment.initialize_cluster()
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text(re.sub(r"lease_ms = \d+", f"lease_ms = {LEASE_S * 1000}", path.read_text()))
    deployment.start_servers()
    deployment.wait_for_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for name in ("contended", "unrelated"):
        (mount_b / name).write_bytes(b"x" * 65536)
    is_ready, should_write, should_read = (multiprocessing.Event() for _ in range(3))

    def write_file():
        descriptor = os.open(mount_a / "contended", os.O_WRONLY)
        should_write.wait()
        return measure_duration_s(os.pwrite, descriptor, b"y", 0)

    def read_file():
        should_read.wait()
        return measure_duration_s((mount_a / "unrelated").read_bytes)

    wait_for_write, wait_for_read = start_process(write_file), start_process(read_file)
    time.sleep(0.5)
    start_process(hold_size_grant, deployment, is_ready)
    is_ready.wait()
    descriptors = [os.open(mount_a / "contended", os.O_RDONLY) for _ in range(16)]
    should_write.set()
    time.sleep(0.3)
    if "--control" not in sys.argv:
        for descriptor in descriptors:
            os.close(descriptor)
    should_read.set()
    read_duration_s, write_duration_s = wait_for_read(), wait_for_write()
    check_condition(read_duration_s < LEASE_S / 2,
                    f"the unrelated read took {read_duration_s:.2f} s, beside a write of {write_duration_s:.2f} s")


run_reproduction(read_beside_closes)
