"""An open file that another mount truncates and then removes shows the truncated bytes.

Steps: mount A opens a file of 8 bytes, and reads nothing. Mount B changes it, and removes it. A calls fstat and pread.
The changes: append 8 bytes and truncate to 8; truncate to 4; truncate to 0; truncate to 4 and extend to 8.
Expected: the size and the bytes that a local file system gives. With --control, B does not remove the file.
"""
import os
import sys

from harness import compare_with_local


def read_after_change(directory_a, directory_b, change_file):
    path_b = directory_b / "file"
    path_b.write_bytes(b"original")
    with open(directory_a / "file", "rb", buffering=0) as file_a:
        change_file(path_b)
        if "--control" not in sys.argv:
            path_b.unlink()
        return os.fstat(file_a.fileno()).st_size, os.pread(file_a.fileno(), 100, 0)


def append_and_truncate(directory_a, directory_b):
    def change_file(path):
        with open(path, "ab") as file:
            file.write(b"ROLLBACK")
        os.truncate(path, 8)

    return read_after_change(directory_a, directory_b, change_file)


def truncate_to_half(directory_a, directory_b):
    return read_after_change(directory_a, directory_b, lambda path: os.truncate(path, 4))


def truncate_to_zero(directory_a, directory_b):
    return read_after_change(directory_a, directory_b, lambda path: os.truncate(path, 0))


def truncate_and_extend(directory_a, directory_b):
    return read_after_change(directory_a, directory_b, lambda path: (os.truncate(path, 4), os.truncate(path, 8)))


compare_with_local(append_and_truncate, truncate_to_half, truncate_to_zero, truncate_and_extend)
