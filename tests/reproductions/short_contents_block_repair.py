"""While a reader has a file with short contents open, its mount cannot stat it, remove it or open it with O_TRUNC.

Steps: open a log on mount A for reading. Append to it on mount B, and close. Cut the appended bytes from the content
file, as when the data directory's server loses unsynced data. On A, stat the file, open it with O_TRUNC, and remove it.
Expected: only reads give EIO, and O_TRUNC makes the file usable again. --control closes the reader first.
"""
import os
import sys
import time

from harness import capture_result, check_condition, get_inode, run_reproduction

IS_CONTROL = "--control" in sys.argv


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_b / "log").write_bytes(b"first\n")
    reader = os.open(mount_a / "log", os.O_RDONLY)
    with open(mount_b / "log", "ab") as log_file:
        log_file.write(b"second\n")
    (content_path,) = deployment.data_directory.glob(f"*/{get_inode(os.stat(mount_b / 'log'))}")
    os.truncate(content_path, len(b"first\n"))
    if IS_CONTROL:
        os.close(reader)
        time.sleep(0.5)
    results = {"stat": capture_result(lambda: os.stat(mount_a / "log").st_size),
               "O_TRUNC": capture_result((mount_a / "log").write_bytes, b"new\n"),
               "unlink": capture_result(os.unlink, mount_a / "log")}
    check_condition("EIO" not in results.values(), f"results: {results}")


run_reproduction(run_steps)
