"""An mtime that futimens has set is overwritten by the write-back of an earlier store through a mapping.

Steps: map a file, store one byte, call futimens with the time 5, call munmap and close, and stat the file on mount B.
Expected: the mtime is 5, as on a local file system.
--control: msync precedes futimens.
"""
import mmap
import os
import sys

from harness import compare_with_local

IS_CONTROL = "--control" in sys.argv


def set_time_after_store(directory_a, directory_b):
    descriptor = os.open(directory_a / "file", os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, 4096)
    with mmap.mmap(descriptor, 4096) as mapping:
        mapping[:1] = b"x"
        if IS_CONTROL:
            mapping.flush()
        os.utime(descriptor, (5, 5))
    os.close(descriptor)
    return os.stat(directory_b / "file").st_mtime


compare_with_local(set_time_after_store)
