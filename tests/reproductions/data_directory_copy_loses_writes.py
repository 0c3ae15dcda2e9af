"""Mounts on two copies of the data directory lose fsynced writes with no error.

Steps: write a file, and unmount. Copy the data directory whole, as documented. Start mount A on the copy. Mount B,
whose command line was not updated, starts on the original. A overwrites the file and calls fsync. B opens and reads it.
Expected: one of the mounts is refused, a call fails, or B reads A's bytes. With --control, both mounts use the copy.
"""
import os
import subprocess
import sys

from harness import MountRefusedError, capture_result, check_condition, run_reproduction


def overwrite_file(path, content):
    with open(path, "r+b", buffering=0) as file:
        file.write(content)
        os.fsync(file.fileno())


def use_both_copies(deployment):
    deployment.start_cluster()
    (deployment.start_mount("a") / "file").write_bytes(b"version 1")
    deployment.stop_mount("a")
    copy_directory = deployment.root / "contents-copy"
    subprocess.run(["cp", "-a", deployment.data_directory, copy_directory], check=True)
    try:
        mount_a = deployment.start_mount("a", copy_directory)
        mount_b = deployment.start_mount("b", copy_directory if "--control" in sys.argv else None)
    except MountRefusedError as error:
        return print(error)
    write_error = capture_result(overwrite_file, mount_a / "file", b"version 2")
    result = capture_result((mount_b / "file").read_bytes)
    check_condition(write_error or isinstance(result, str) or result == b"version 2",
                    f"B read {result!r} after A's fsync of b'version 2' gave {write_error or 'no error'}")


run_reproduction(use_both_copies)
