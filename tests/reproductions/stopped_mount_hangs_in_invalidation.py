"""A mount that gets SIGTERM or SIGKILL beside file I/O never exits, and its callers never return.

Steps: run a workload on a new mount, and send the signal. "mapping" stores into a shared mapping under flock.
"read_write" has 4 processes that read a file and one that overwrites it. If the mount is still there after 3 s, send
SIGKILL to it and to the workload, and try `fusermount3 -u`. At the end, abort the connection with MNT_FORCE.
Expected: the mount exits, and the callers get an error. --control ends the workload
before the signal.
"""
import fcntl
import mmap
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from harness import LIBC, MNT_DETACH, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
FILE_BYTES = 1 << 20
MAX_TRIAL_COUNT = 25
MNT_FORCE = 1


def store_under_lock(path):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, FILE_BYTES)
    while True:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        for offset in range(0, FILE_BYTES, 8192):
            mapping[offset] ^= 1
        fcntl.flock(descriptor, fcntl.LOCK_UN)


def read_file(path):
    while True:
        path.read_bytes()


def overwrite_file(path):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.pwrite(descriptor, b"x" * FILE_BYTES, 0)


def fork_worker(function, path):
    pid = os.fork()
    if pid == 0:
        try:
            function(path)
        finally:
            os._exit(0)
    return pid


def kill_workers(pids):
    """Returns the pids that have not exited 1 s after SIGKILL."""
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    remaining_pids = set(pids)

    def reap_workers():
        remaining_pids.difference_update([pid for pid in remaining_pids if os.waitpid(pid, os.WNOHANG)[0]])
        return not remaining_pids

    wait_until(reap_workers, 1)
    return list(remaining_pids)


def run_trial(deployment, name, workload, signal_number):
    """Returns a description of the hang, or None."""
    mount = deployment.start_mount(name, timeout_ms=1000)
    process = deployment.mount_processes[name]
    (mount / name).write_bytes(bytes(FILE_BYTES))
    pids = [fork_worker(function, mount / name) for function in workload]
    description = None
    try:
        time.sleep(0.3)
        if IS_CONTROL:
            pids = kill_workers(pids)
        process.send_signal(signal_number)
        if not wait_until(lambda: process.poll() is not None, 3):
            process.kill()
            pids = kill_workers(pids)
            has_exited = wait_until(lambda: process.poll() is not None, 3)
            stacks = [path.read_text() for path in Path(f"/proc/{process.pid}/task").glob("*/stack")]
            is_invalidating = any("fuse_reverse_inval_inode" in stack for stack in stacks)
            exit_code = subprocess.run(["fusermount3", "-u", mount], stderr=subprocess.DEVNULL).returncode
            description = (f"after a further SIGKILL has_exited={has_exited}, is_invalidating={is_invalidating}, "
                           f"unkillable callers: {len(pids)}, exit code of fusermount3 -u: {exit_code}")
    finally:
        LIBC.umount2(bytes(mount), MNT_FORCE | MNT_DETACH)
        kill_workers(pids)
    return description


def run_steps(deployment):
    deployment.start_cluster()
    workloads = {"mapping": [store_under_lock], "read_write": [read_file] * 4 + [overwrite_file]}
    for workload_name, workload in workloads.items():
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            for index in range(MAX_TRIAL_COUNT):
                name = f"{workload_name}-{signal_number.name}-{index}"
                if description := run_trial(deployment, name, workload, signal_number):
                    break
            check_condition(not description, f"{name}: " + (f"the mount hangs; {description}" if description
                                                            else "each mount exited"))


run_reproduction(run_steps)
