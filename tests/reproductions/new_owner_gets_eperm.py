"""After a chown on another mount has returned, the new owner gets EPERM.

Steps: uid 1000 opens root's file of mode 0666 on A. Root gives it to uid 1000 on B. Then uid 1000 calls fchmod or
futimens, up to three times in 2 s.
Expected: the first call succeeds, as on a local file system. With --control, an fstat precedes it.
"""
import os
import sys
import time

from harness import compare_with_local, run_as_user


def call_after_chown(directory_a, directory_b, function):
    (directory_b / "file").touch()
    (directory_b / "file").chmod(0o666)
    descriptor = os.open(directory_a / "file", os.O_RDWR)
    os.chown(directory_b / "file", 1000, 0)
    if "--control" in sys.argv:
        os.fstat(descriptor)
    results = [run_as_user(1000, function, descriptor)]
    while results[-1] and len(results) < 3:
        time.sleep(1)
        results.append(run_as_user(1000, function, descriptor))
    os.close(descriptor)
    return results


def call_fchmod(*directories):
    return call_after_chown(*directories, lambda descriptor: os.fchmod(descriptor, 0o600))


def call_futimens(*directories):
    return call_after_chown(*directories, lambda descriptor: os.utime(descriptor, (1, 1)))


compare_with_local(call_fchmod, call_futimens)
