"""Taking a file lock does not refresh the kernel's file size: mapped writes are lost, and reads end early.

Steps, for each access: mount A opens a file of 100 bytes (and maps 1 MiB of it). Mount B takes flock(LOCK_EX), extends
the file to 10,000 bytes, calls fsync, unlocks and closes. Mount A takes flock(LOCK_EX), and then
- mapped_store: stores 4 bytes at offset 200, calls msync and fsync, unlocks and closes. B reads them back.
- mapped_load: loads 4 bytes at offset 8,192.
- sendfile, copy_file_range, splice: copies the file until the call returns 0.
Expected: the results equal those of a local directory.
--control: mount A calls fstat after it has taken the lock.
"""
import ctypes
import fcntl
import mmap
import os
import sys

from harness import LIBC, capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
MAPPING_BYTES = 1 << 20
MS_SYNC = 4
LIBC.mmap.restype = ctypes.c_void_p
LIBC.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
LIBC.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
LIBC.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def extend_under_lock(path):
    descriptor = os.open(path, os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.pwrite(descriptor, b"b" * 9900, 100)
    os.fsync(descriptor)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.close(descriptor)


def access_under_lock(access, path_a, path_b):
    path_b.write_bytes(b"a" * 100)
    descriptor = os.open(path_a, os.O_RDWR)
    output = os.open(f"{path_a}.copy", os.O_CREAT | os.O_WRONLY)
    if access.startswith("mapped"):
        address = LIBC.mmap(None, MAPPING_BYTES, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    extend_under_lock(path_b)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    if IS_CONTROL:
        os.fstat(descriptor)
    if access == "mapped_load":
        return ctypes.string_at(address + 8192, 4)
    if access == "mapped_store":
        ctypes.memmove(address + 200, b"AAAA", 4)
        if LIBC.msync(address, 4096, MS_SYNC) != 0:
            raise OSError(ctypes.get_errno(), "msync")
        os.fsync(descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        LIBC.munmap(address, MAPPING_BYTES)
        os.close(descriptor)
        return path_b.read_bytes()[200:204]
    _, pipe_input = os.pipe()
    copy_bytes = {"sendfile": lambda: os.sendfile(output, descriptor, None, 30000),
                  "copy_file_range": lambda: os.copy_file_range(descriptor, output, 30000),
                  "splice": lambda: os.splice(descriptor, pipe_input, 30000)}[access]
    return f"{sum(iter(copy_bytes, 0))} bytes"


def run_access(access, directory_a, directory_b):
    try:
        return capture_result(start_process(access_under_lock, access, directory_a / access, directory_b / access))
    except EOFError:
        return "killed by a signal"


def compare_accesses(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for access in ("mapped_store", "mapped_load", "sendfile", "copy_file_range", "splice"):
        expected = run_access(access, deployment.root, deployment.root)
        actual = run_access(access, mount_a, mount_b)
        check_condition(actual == expected, f"{access}: {actual} (local: {expected})")


run_reproduction(compare_accesses)
