"""A listing through an open directory descriptor fails with EACCES after a later chmod.

Steps: uid 1000 opens its own directory, changes its mode to 0300, and lists it through the descriptor.
Expected: the listing succeeds, because a local file system checks read permission only at the open.
--control: the mode becomes 0700.
"""
import os
import sys

from harness import compare_with_local, run_as_user

IS_CONTROL = "--control" in sys.argv


def list_after_chmod(directory_a, _):
    (directory_a / "file").touch()
    os.chown(directory_a, 1000, 1000)

    def list_through_descriptor():
        descriptor = os.open(directory_a, os.O_RDONLY)
        os.fchmod(descriptor, 0o700 if IS_CONTROL else 0o300)
        return os.listdir(descriptor)

    return run_as_user(1000, list_through_descriptor)


compare_with_local(list_after_chmod)
