"""A failed write that reports the loss of earlier writes does not keep them from being published.

It imitates full_nfs_publishes_lost_bytes.py without NFS.
Steps: append to a file with fsynced bytes. Cut the appended bytes off its content file, as a failed writeback does, and
make the next write fail by the mount's RLIMIT_FSIZE. Close the file.
Expected: close fails, and another mount reads the fsynced bytes and can append.
"""
import os
import resource

from harness import MissedRaceError, capture_result, check_condition, get_inode, run_reproduction

SYNCED_BYTES = b"synced bytes"
MAX_FILE_BYTES = 1 << 30


def lose_append(deployment, client, path):
    """Returns the result of close, or raises MissedRaceError if the append was published before the failed write."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, SYNCED_BYTES)
    os.fsync(descriptor)
    content_path, = deployment.data_directory.glob(f"*/{get_inode(os.fstat(descriptor))}")
    os.write(descriptor, b"lost bytes")
    os.truncate(content_path, len(SYNCED_BYTES))
    assert capture_result(os.pwrite, descriptor, b"x", MAX_FILE_BYTES) == "EFBIG"
    if client.stat(f"/{path.name}").st_size != len(SYNCED_BYTES):
        raise MissedRaceError("the append was published before the failed write")
    return capture_result(os.close, descriptor)


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    resource.prlimit(deployment.mount_processes["a"].pid, resource.RLIMIT_FSIZE, (MAX_FILE_BYTES, MAX_FILE_BYTES))
    with deployment.open_client() as client:
        close_result = lose_append(deployment, client, mount_a / "file")
    check_condition(close_result == "EIO", f"close returned {close_result or 0}")
    with open(mount_b / "file", "ab", buffering=0) as file:
        capture_result(file.write, b"+")
    content = capture_result((mount_b / "file").read_bytes)
    check_condition(content == SYNCED_BYTES + b"+", f"after an append, a read on B returned {content!r}")


run_reproduction(run_steps)
