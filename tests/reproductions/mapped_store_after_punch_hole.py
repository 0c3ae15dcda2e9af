"""On one mount, a store through a shared mapping is lost after fallocate has zeroed part of its page.

Steps: write 4,096 bytes and map them. Read the mapping. Punch a hole in (or zero) bytes 100 to 199. Store a record
there that has some of the previous bytes. Call msync, munmap and close, and read the file.
Expected: the file contains the record, as on a local file system. --control zeroes the range with pwrite.
"""
import ctypes
import mmap
import os
import sys

from harness import LIBC, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
MODES = {"PUNCH_HOLE": 0x03, "ZERO_RANGE": 0x10}
OLD_RECORD = b"sample=0001 status=running".ljust(100, b".")
NEW_RECORD = b"sample=0002 status=pending".ljust(100, b".")


def rewrite_record(path, mode):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, (b"-" * 100 + OLD_RECORD).ljust(4096, b"-"))
    with mmap.mmap(descriptor, 4096) as mapping:
        assert mapping[100:200] == OLD_RECORD
        if IS_CONTROL:
            os.pwrite(descriptor, bytes(100), 100)
        elif LIBC.fallocate(descriptor, mode, ctypes.c_long(100), ctypes.c_long(100)) != 0:
            raise OSError(ctypes.get_errno(), "fallocate")
        assert mapping[100:200] == bytes(100)
        mapping[100:200] = NEW_RECORD
        mapping.flush()
    os.close(descriptor)
    return path.read_bytes()[100:200]


def run_steps(deployment):
    deployment.start_cluster()
    mount = deployment.start_mount("a")
    for name, mode in MODES.items():
        assert rewrite_record(deployment.root / name, mode) == NEW_RECORD
        record = rewrite_record(mount / name, mode)
        check_condition(record == NEW_RECORD, f"after {name}, msync and close, the record starts with {record[:28]}")


run_reproduction(run_steps)
