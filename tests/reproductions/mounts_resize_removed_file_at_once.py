"""A mount resizes the content file of a removed file while another does so, and can cut off that mount's writes.

It imitates a mount that is paused in that step. range_locked_writes_to_removed_file_are_lost.py shows the race itself.
Steps: a sparse or truncated file is removed, and a process locks a range of it. The script takes the flock of the
content file, and the process writes. The script releases that flock, and the process writes again.
Expected: the first write fails with ETIMEDOUT and leaves the content file's length. The second succeeds.
"""
import fcntl
import os

from harness import capture_result, check_condition, get_inode, run_reproduction

INITIAL_BYTES = b"x" * 100


def run_steps(deployment):
    # With this retention, no mount frees the truncated bytes meanwhile, after which the write would need no resize.
    deployment.start_cluster(content_retention_ms=3600000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b", timeout_ms=3000)
    for size in (200, 50):
        path = mount_a / f"file-{size}"
        path.write_bytes(INITIAL_BYTES)
        os.truncate(path, size)
        descriptor = repeat_after_timeout(os.open, mount_b / path.name, os.O_RDWR)
        content_path, = deployment.data_directory.glob(f"*/{get_inode(path.stat())}")
        with open(content_path, "r+b") as content_file:
            path.unlink()
            repeat_after_timeout(fcntl.lockf, descriptor, fcntl.LOCK_EX, 1)
            fcntl.flock(content_file, fcntl.LOCK_EX)
            length = os.fstat(content_file.fileno()).st_size
            result = capture_result(os.pwrite, descriptor, b"y", 0), os.fstat(content_file.fileno()).st_size
        check_condition(result == ("ETIMEDOUT", length), f"the write's result and the contents' length are {result}")
        repeat_after_timeout(os.pwrite, descriptor, b"y", 0)
        contents = repeat_after_timeout(os.pread, descriptor, 1000, 0)
        check_condition(contents == (b"y" + INITIAL_BYTES[1:size]).ljust(size, b"\0"), f"the file has {contents!r}")


def repeat_after_timeout(function, *arguments):
    while (result := capture_result(function, *arguments)) in ("EAGAIN", "ETIMEDOUT", "ENOLCK"):
        pass
    return result


run_reproduction(run_steps)
