"""An fallocate that fails with EFBIG clears the setuid bit.

Steps: uid 1000 has root's file of mode 04666 open for writing. It calls fallocate beyond the largest size.
Expected: the result and the mode are those of a local file system.
"""
import itertools
import os

from harness import compare_with_local, run_as_user


def call_as_writer(directory, _):
    path = directory / "file"
    path.touch()
    path.chmod(0o4666)
    descriptor = os.open(path, os.O_WRONLY)
    return run_as_user(1000, os.posix_fallocate, descriptor, 1 << 62, 1), oct(path.stat().st_mode)


def call_with_other_sizes(directory, _):
    path = directory / "file"
    results = []
    for mode, offset in itertools.product((0o4666, 0o2676), (0, 1 << 62)):
        path.touch()
        path.chmod(mode)
        descriptor = os.open(path, os.O_WRONLY)
        results.append((run_as_user(1000, os.posix_fallocate, descriptor, offset, 1), oct(path.stat().st_mode)))
        os.close(descriptor)
        path.unlink()
    return results


compare_with_local(call_as_writer, call_with_other_sizes)
