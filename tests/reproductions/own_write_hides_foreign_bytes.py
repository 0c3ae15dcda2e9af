"""After a write at the end of a file and an fstat, a read returns zeros for another mount's closed bytes.

Steps: a file of 100 bytes is open and has been read on mount A. Mount B appends 100 bytes and closes it. A writes
byte 200 by pwrite, calls fstat, which reports 201 bytes, and reads the file. No fault is injected, and no race.
Expected: the read returns B's bytes. --control calls fstat before the pwrite too.
"""
import os
import sys

from harness import check_condition, run_reproduction


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = (deployment.start_mount(name) / "file" for name in "ab")
    path_a.write_bytes(b"a" * 100)
    descriptor = os.open(path_a, os.O_RDWR)
    os.pread(descriptor, 100, 0)
    with open(path_b, "ab") as file:
        file.write(b"b" * 100)
    if "--control" in sys.argv:
        os.fstat(descriptor)
    os.pwrite(descriptor, b"A", 200)
    contents = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
    check_condition(contents == b"a" * 100 + b"b" * 100 + b"A",
                    f"the read returned {len(contents)} bytes, of which {contents.count(0)} are zeros")


run_reproduction(run_steps)
