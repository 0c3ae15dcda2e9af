"""Mounts start on both a data directory and its `cp -al` copy, and each makes the other's files unreadable.

Steps: write a file, and unmount. Copy the data directory with hard links, as `cp -al` and `rsync --link-dest`
do. Start mount A on the copy without a bind, and mount B on the original. A rewrites the file and calls fsync. B reads.
Expected: a mount is refused, A's write fails, or B reads A's bytes. --control copies with `cp -a`.
"""
import os
import subprocess
import sys

from harness import MountRefusedError, capture_result, check_condition, run_reproduction


def rewrite_file(path, content):
    with open(path, "wb", buffering=0) as file:
        file.write(content)
        os.fsync(file.fileno())


def run_steps(deployment):
    deployment.start_cluster()
    rewrite_file(deployment.start_mount("first") / "file", b"version 1")
    deployment.stop_mount("first")
    copy_directory = deployment.root / "contents-copy"
    subprocess.run(["cp", "-a" if "--control" in sys.argv else "-al", deployment.data_directory, copy_directory],
                   check=True)
    try:
        mount_a, mount_b = deployment.start_mount("a", copy_directory), deployment.start_mount("b")
    except MountRefusedError as error:
        return print(error)
    write_error = capture_result(rewrite_file, mount_a / "file", b"version 2")
    result = capture_result((mount_b / "file").read_bytes)
    check_condition(write_error or result == b"version 2", f"B's read gives {result!r} after A's fsync of b'version 2'")


run_reproduction(run_steps)
