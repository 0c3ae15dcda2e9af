"""A mapped store of one byte replaces another mount's fsynced bytes in the same page with zeros.

Steps: a file of 100 bytes is open on mount A. Mount B writes bytes 100 to 299, except for two that belong to A, and
closes the file after an fsync. A updates the header by pwrite, reads it, and writes its bytes 150 and 250 by pwrite.
It then stores to byte 1 through a shared mapping, and calls msync. No fault is injected, and there is no race.
Expected: the file has all of B's bytes. --control writes byte 1 by pwrite too.
"""
import mmap
import os
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = (deployment.start_mount(name) / "file" for name in "ab")
    path_a.write_bytes(b"a" * 100)
    descriptor_a = os.open(path_a, os.O_RDWR)
    mapping = mmap.mmap(descriptor_a, 100)

    descriptor_b = os.open(path_b, os.O_WRONLY)
    for begin, end in ((100, 150), (151, 250), (251, 300)):
        os.pwrite(descriptor_b, b"b" * (end - begin), begin)
    os.fsync(descriptor_b)
    os.close(descriptor_b)

    os.pwrite(descriptor_a, b"A", 0)
    os.pread(descriptor_a, 10, 0)
    for offset in (150, 250):
        os.pwrite(descriptor_a, b"A", offset)
    if IS_CONTROL:
        os.pwrite(descriptor_a, b"A", 1)
    else:
        mapping[1:2] = b"A"
    mapping.flush()
    mapping.close()
    os.close(descriptor_a)

    contents = path_b.read_bytes()
    check_condition(contents.count(b"b") == 198 and len(contents) == 300,
                    f"the file has {contents.count(b'b')} of B's 198 fsynced bytes, and {contents.count(0)} zeros")


run_reproduction(run_steps)
