"""After one failed xattr change, a written file that another mount removes gives ESTALE for all xattr calls.

Steps: on mount A, write a file and keep it open. Remove an xattr that it lacks, which gives ENODATA. Remove the file on
mount B. List and set xattrs through the descriptor.
Expected: an empty list and success, as on a local file system.
With --control, there is no failed call.
"""
import os
import sys

from harness import capture_result, compare_with_local


def use_xattrs_of_removed_file(directory_a, directory_b):
    (directory_a / "file").write_bytes(b"content")
    with open(directory_a / "file", "r+b") as file:
        if "--control" not in sys.argv:
            capture_result(os.removexattr, file.fileno(), "user.absent")
        (directory_b / "file").unlink()
        return (capture_result(os.listxattr, file.fileno()),
                capture_result(os.setxattr, file.fileno(), "user.name", b"value"))


compare_with_local(use_xattrs_of_removed_file)
