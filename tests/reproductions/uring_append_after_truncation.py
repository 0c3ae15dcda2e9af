"""After a remote truncation, an io_uring RWF_APPEND lands at the old size and leaves zeros before it.

Steps: three readers on mount A take and release a shared flock in a loop. In each round, B replaces the file's contents
by a long text, A stats it, and B replaces them by a short one. A then opens the file, and appends with RWF_APPEND
through io_uring.
Expected: the record directly follows the short text, or the append fails. With --control, the readers take no locks.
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
RECORD = b"record\n"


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


def append_after_truncation(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "log", deployment.start_mount("b") / "log"
    path_b.touch()
    for _ in range(3):
        start_process(lock_repeatedly, path_a)
    ring, wrong_contents, append_count, deadline = Ring(), [], 0, time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        path_b.write_bytes(b"a long text\n")
        path_a.stat()
        path_b.write_bytes(b"short\n")
        descriptor = os.open(path_a, os.O_WRONLY)
        result = ring.write_bytes(descriptor, RECORD, 0, os.RWF_APPEND)
        os.close(descriptor)
        append_count += 1
        content = path_b.read_bytes()
        if content != b"short\n" + (RECORD if result == len(RECORD) else b""):
            wrong_contents.append(content)
    check_condition(not wrong_contents, f"{len(wrong_contents)} of {append_count} appends left {set(wrong_contents)}")


run_reproduction(append_after_truncation)
