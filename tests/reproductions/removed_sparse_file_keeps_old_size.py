"""An open file that no mount has written keeps an old size after another client has resized and removed it.

Steps: a library client creates two files, as a worker does, and sets the size of one to 5,000. Mount A opens both.
Mount B truncates the empty file to 5,000 bytes and the other to 0, and removes both. A calls fstat and pread.
Expected: both have the size that they had at the removal. --control first writes one byte to each file through B.
"""
import os
import sys

from harness import check_condition, run_reproduction


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for name, initial_size, final_size in (("extended", 0, 5000), ("emptied", 5000, 0)):
        deployment.run_cli("create", f"/{name}")
        if "--control" in sys.argv:
            (mount_b / name).write_bytes(b"x")
        deployment.run_cli("set_size", f"/{name}", initial_size)
        descriptor = os.open(mount_a / name, os.O_RDONLY)
        os.truncate(mount_b / name, final_size)
        os.unlink(mount_b / name)
        size, byte_count = os.fstat(descriptor).st_size, len(os.pread(descriptor, 10000, 0))
        check_condition(size == byte_count == final_size,
                        f"{name}: fstat gives {size} and a read {byte_count} bytes, expected {final_size}")


run_reproduction(run_steps)
