"""On a current kernel, another mount's append lands inside a writev by a caller outside the mount's PID namespace.

Steps: start two mounts, each in its own PID namespace, as in a container. For 15 s, a process on each appends records
to one file with O_APPEND. Each record is one writev of 1,000 buffers of 8 bytes.
Expected: each record whose writev returned its full length is contiguous in the file. limits.md excepts only kernels
before Linux 6.12. With --control, the mounts are in the callers' PID namespace.
"""
import os
import subprocess
import sys
import time

from harness import CLI, capture_result, check_condition, is_mounted, run_reproduction, start_process, wait_until

DURATION_S = 15
BUFFER_COUNT = 1000


def start_mount(deployment, name):
    mount_point = deployment.root / name
    mount_point.mkdir()
    prefix = [] if "--control" in sys.argv else ["unshare", "--pid", "--fork", "--kill-child"]
    subprocess.Popen([*prefix, CLI, "mount", "--data-directory", deployment.data_directory, mount_point])
    if not wait_until(lambda: is_mounted(mount_point), 30):
        raise RuntimeError(f"mount {name} did not start within 30 s")
    return mount_point


def append_records(path, deadline):
    """Returns the 8-byte buffer of each record that was written whole."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    written_buffers = []
    while time.monotonic() < deadline:
        buffer = os.urandom(8)
        if capture_result(os.writev, descriptor, [buffer] * BUFFER_COUNT) == 8 * BUFFER_COUNT:
            written_buffers.append(buffer)
    os.close(descriptor)
    return written_buffers


def append_from_two_mounts(deployment):
    deployment.start_cluster()
    paths = [start_mount(deployment, name) / "log" for name in "ab"]
    paths[0].touch()
    deadline = time.monotonic() + DURATION_S
    waiters = [start_process(append_records, path, deadline) for path in paths]
    written_buffers = [buffer for wait in waiters for buffer in wait()]
    content = paths[0].read_bytes()
    first_offsets = {content[offset:offset + 8]: offset for offset in reversed(range(0, len(content), 8))}
    torn_count = sum(not content.startswith(buffer * BUFFER_COUNT, first_offsets.get(buffer, 0))
                     for buffer in written_buffers)
    check_condition(torn_count == 0, f"{torn_count} of {len(written_buffers)} records with a full count are torn")


run_reproduction(append_from_two_mounts)
