"""SEEK_END returns the size from before another mount's truncation, so the next write leaves a hole.

Steps: a process on mount A creates a file, writes 100 bytes and extends it to 1,000 with ftruncate. Mount B writes
500 bytes and truncates the file to that size. The process then seeks to the end and writes 10 bytes.
There is no fault and no race.
Expected: the offset is 500, and the file has 510 bytes and no zeros.
--control calls fstat before the truncation.
"""
import os
import sys

from harness import compare_with_local

IS_CONTROL = "--control" in sys.argv


def write_at_end(directory_a, directory_b):
    descriptor = os.open(directory_a / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"a" * 100)
    os.ftruncate(descriptor, 1000)
    if IS_CONTROL:
        os.fstat(descriptor)
    with open(directory_b / "file", "r+b") as file:
        file.write(b"b" * 500)
        file.truncate()
    offset = os.lseek(descriptor, 0, os.SEEK_END)
    os.write(descriptor, b"a" * 10)
    os.close(descriptor)
    contents = (directory_b / "file").read_bytes()
    return {"offset": offset, "size": len(contents), "zero_count": contents.count(0)}


compare_with_local(write_at_end)
