"""A chown(-1, -1) by another user than the owner succeeds, and clears the setuid bit.

Steps: uid 1000 has root's file of mode 04666 open for writing. It calls fchown(-1, -1).
Expected: the result and the mode are those of a local file system.
"""
import os

from harness import compare_with_local, run_as_user


def call_as_writer(directory, _):
    path = directory / "file"
    path.touch()
    path.chmod(0o4666)
    descriptor = os.open(path, os.O_WRONLY)
    return run_as_user(1000, os.fchown, descriptor, -1, -1), oct(path.stat().st_mode)


compare_with_local(call_as_writer)
