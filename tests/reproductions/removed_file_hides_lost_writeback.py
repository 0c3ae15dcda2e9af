"""fsync succeeds for a removed file whose writes the data directory has lost.

It imitates a failed writeback of NFS, as failed_write_hides_lost_writeback.py does.
Steps: remove an open file, and append to it. Cut the appended bytes off its content file, and call fsync.
Expected: that fsync fails, and one before the loss succeeds.
"""
import os

from harness import capture_result, check_condition, get_inode, run_reproduction

SYNCED_BYTES = b"synced bytes"


def run_steps(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a") / "file"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, SYNCED_BYTES)
    os.fsync(descriptor)
    content_path, = deployment.data_directory.glob(f"*/{get_inode(os.fstat(descriptor))}")
    content_descriptor = os.open(content_path, os.O_WRONLY)
    path.unlink()
    assert os.fstat(descriptor).st_nlink == 0
    os.write(descriptor, b"lost bytes")
    os.fsync(descriptor)
    os.ftruncate(content_descriptor, len(SYNCED_BYTES))
    result = capture_result(os.fsync, descriptor)
    check_condition(result == "EIO", f"fsync returned {result or 0}")


run_reproduction(run_steps)
