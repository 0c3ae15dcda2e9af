"""A write just after another mount's chown and chmod leaves the setuid bit of a file that root now owns.

Steps: uid 1000 keeps writing its file on mount A. On mount B, root calls chown 0:0 and chmod 4755. After both have
returned, uid 1000 writes once more through its descriptor. Repeat this for 40 files, and compare with a local
directory.
Expected: the write clears the setuid bit. --control waits 0.3 s before that write.
"""
import os
import stat
import sys
import time
from harness import compare_with_local

IS_CONTROL = "--control" in sys.argv


def write_as_user(descriptor):
    os.seteuid(1000)
    os.write(descriptor, b"bytes")
    os.seteuid(0)


def count_remaining_setuid_bits(directory_a, directory_b):
    setuid_count = 0
    for index in range(40):
        path = directory_b / str(index)
        path.touch()
        os.chown(path, 1000, 1000)
        descriptor = os.open(directory_a / path.name, os.O_WRONLY)
        for _ in range(5):
            write_as_user(descriptor)
            time.sleep(0.05)
        os.chown(path, 0, 0)
        os.chmod(path, 0o4755)
        time.sleep(0.3 if IS_CONTROL else 0)
        write_as_user(descriptor)
        os.close(descriptor)
        setuid_count += bool(os.stat(path).st_mode & stat.S_ISUID)
    return setuid_count


compare_with_local(count_remaining_setuid_bits)
