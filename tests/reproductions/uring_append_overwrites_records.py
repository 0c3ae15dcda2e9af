"""An io_uring RWF_APPEND overwrites another mount's fsynced append.

Steps: three readers on mount A take and release a shared flock in a loop. In each round, a process on A opens the file
with O_RDWR; B appends a record and calls fsync; A calls fstat and close. A opens the file again, and appends a record
with RWF_APPEND through io_uring.
Expected: the file has every record whose append succeeded. With --control, the readers take no locks.
"""
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import struct
import sys
import time

from harness import LIBC, check_condition, run_reproduction, start_process

DURATION_S = 30


class Ring:
    """An io_uring instance that has one request in flight at a time."""

    def __init__(self):
        parameters = ctypes.create_string_buffer(120)
        self.descriptor = LIBC.syscall(425, 4, parameters)
        if self.descriptor < 0:
            raise RuntimeError(f"io_uring_setup failed with errno {ctypes.get_errno()}")
        self.entry_count, self.completion_count = struct.unpack_from("II", parameters, 0)
        _, self.tail_offset, _, _, _, _, self.array_offset = struct.unpack_from("7I", parameters, 40)
        self.head_offset, _, _, _, _, self.completions_offset = struct.unpack_from("6I", parameters, 80)
        self.rings = mmap.mmap(self.descriptor, self.array_offset + 4 * self.entry_count)
        self.entries = mmap.mmap(self.descriptor, 64 * self.entry_count, offset=0x10000000)
        self.request_count = 0

    def write_bytes(self, descriptor, content, offset, flags=0):
        """Runs IORING_OP_WRITE with the RWF_ flags. Returns the byte count, or the errno name."""
        buffer = ctypes.create_string_buffer(content)
        self.entries[:64] = struct.pack("BBHiqQII32x", 23, 0, 0, descriptor, offset, ctypes.addressof(buffer),
                                        len(content), flags)
        struct.pack_into("I", self.rings, self.tail_offset, self.request_count + 1)
        if LIBC.syscall(426, self.descriptor, 1, 1, 1, None, 0) != 1:
            raise RuntimeError(f"io_uring_enter failed with errno {ctypes.get_errno()}")
        completion_offset = self.completions_offset + 16 * (self.request_count % self.completion_count)
        result, = struct.unpack_from("i", self.rings, completion_offset + 8)
        self.request_count += 1
        struct.pack_into("I", self.rings, self.head_offset, self.request_count)
        return result if result >= 0 else errno.errorcode[-result]


def lock_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY)
    while "--control" not in sys.argv:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    signal.pause()


def append_from_two_mounts(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "log", deployment.start_mount("b") / "log"
    path_b.touch()
    for _ in range(3):
        start_process(lock_repeatedly, path_a)
    ring, records, deadline = Ring(), [], time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        with open(path_a, "r+b", buffering=0) as file_a, open(path_b, "ab", buffering=0) as file_b:
            records.append(b"b %06d\n" % len(records))
            file_b.write(records[-1])
            os.fsync(file_b.fileno())
            os.fstat(file_a.fileno())
        descriptor = os.open(path_a, os.O_WRONLY)
        record = b"a %06d\n" % len(records)
        if ring.write_bytes(descriptor, record, 0, os.RWF_APPEND) == len(record):
            records.append(record)
        os.close(descriptor)
    missing_records = set(records) - set(path_b.read_bytes().splitlines(keepends=True))
    check_condition(not missing_records,
                    f"{len(missing_records)} of {len(records)} records are missing, such as "
                    f"{sorted(missing_records)[-2:]}")


run_reproduction(append_from_two_mounts)
