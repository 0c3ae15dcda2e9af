"""An open file that another mount removes gives ESTALE for its xattrs.

Steps: create a file with an xattr, and open it on mount A. Remove it on mount B. Read the xattr through the descriptor.
Expected: the value, as on a local file system.
With --control, mount A removes the file.
"""
import os
import sys

from harness import capture_result, compare_with_local


def read_xattr_of_removed_file(directory_a, directory_b):
    (directory_b / "file").touch()
    os.setxattr(directory_b / "file", "user.stage", b"done")
    with open(directory_a / "file") as file:
        os.unlink((directory_a if "--control" in sys.argv else directory_b) / "file")
        return capture_result(os.getxattr, file.fileno(), "user.stage"), capture_result(os.listxattr, file.fileno())


def read_xattr_that_follows_open(directory_a, directory_b):
    (directory_b / "file").touch()
    with open(directory_a / "file") as file:
        os.setxattr(directory_b / "file", "user.stage", b"done")
        os.unlink((directory_a if "--control" in sys.argv else directory_b) / "file")
        value = capture_result(os.getxattr, file.fileno(), "user.stage")
        capture_result(os.setxattr, file.fileno(), "user.stage", b"changed")
        return value, capture_result(os.getxattr, file.fileno(), "user.stage")


compare_with_local(read_xattr_of_removed_file, read_xattr_that_follows_open)
