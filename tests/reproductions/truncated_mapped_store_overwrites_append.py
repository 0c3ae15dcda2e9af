"""A mapped store that a truncation has removed returns, and overwrites a later append that was synced.

1. On mount a, a process stores 5 bytes into a shared mapping of a file, and does not call msync.
2. Mount b truncates the file to 0, appends a record, and calls fsync and close.
3. The process on mount a unmaps the file and closes it. It stores nothing after step 1.

Expected: the file consists of the record, as on a local file system.
With --same-mount, mount a appends the record. With --control, step 1 calls msync.
"""
import ctypes
import mmap
import os
import sys

from harness import LIBC, check_condition, run_reproduction

FILE_SIZE = 11000
RECORD = b"new record, which is synced\n"
LIBC.mmap.restype = ctypes.c_void_p


def read_final_contents(mapping_path, truncating_path):
    mapping_path.write_bytes(b"o" * FILE_SIZE)
    appending_path = mapping_path if "--same-mount" in sys.argv else truncating_path
    appender = os.open(appending_path, os.O_WRONLY | os.O_APPEND)
    descriptor = os.open(mapping_path, os.O_RDWR)
    length = ctypes.c_size_t(FILE_SIZE)
    address = ctypes.c_void_p(LIBC.mmap(None, length, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED,
                                        descriptor, ctypes.c_long(0)))
    ctypes.memmove(address, b"STALE", 5)
    if "--control" in sys.argv:
        LIBC.msync(address, length, 4)  # MS_SYNC
    os.truncate(truncating_path, 0)
    os.write(appender, RECORD)
    os.fsync(appender)
    os.close(appender)
    LIBC.munmap(address, length)
    os.close(descriptor)
    return truncating_path.read_bytes()


def run_scenario(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    print("local file system:", read_final_contents(deployment.root / "local", deployment.root / "local"))
    results = [read_final_contents(mount_a / str(index), mount_b / str(index)) for index in range(10)]
    wrong_results = [result for result in results if result != RECORD]
    check_condition(not wrong_results, f"{len(wrong_results)} of 10 files are wrong: {set(wrong_results)}")


run_reproduction(run_scenario)
