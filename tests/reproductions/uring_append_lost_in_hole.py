"""An io_uring append with RWF_APPEND lands inside space that another mount has reserved, and is then overwritten.

Steps: A opens a file of 4 KiB without O_APPEND. B extends it to 12 KiB by ftruncate or posix_fallocate. A appends a
record with RWF_APPEND through io_uring, and calls fsync. B fills its range, from 4 KiB to 12 KiB.
Expected: the record is at offset 12 KiB, or the append fails. With --control, the append is a pwritev2.
"""
import ctypes
import errno
import mmap
import os
import struct
import sys

from harness import LIBC, capture_result, check_condition, run_reproduction

RECORD = b"appended record"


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


def append_after_extension(path_a, path_b, extend_file):
    path_a.write_bytes(b"a" * 4096)
    descriptor_a, descriptor_b = os.open(path_a, os.O_WRONLY), os.open(path_b, os.O_WRONLY)
    extend_file(descriptor_b)
    os.fsync(descriptor_b)
    if "--control" in sys.argv:
        result = capture_result(os.pwritev, descriptor_a, [RECORD], 0, os.RWF_APPEND)
    else:
        result = Ring().write_bytes(descriptor_a, RECORD, 0, os.RWF_APPEND)
    os.fsync(descriptor_a)
    os.close(descriptor_a)
    os.pwrite(descriptor_b, b"b" * 8192, 4096)
    os.close(descriptor_b)
    content = path_b.read_bytes()
    check_condition(content == b"a" * 4096 + b"b" * 8192 + (RECORD if result == len(RECORD) else b""),
                    f"{path_a.parent.name}/{path_a.name}: the append returned {result}; the file has {len(content)} "
                    "bytes, "
                    f"and {content.count(RECORD)} copies of the record")


def run_cases(deployment):
    deployment.start_cluster()
    local_directory = deployment.root / "local"
    local_directory.mkdir()
    for directory_a, directory_b in ((local_directory,) * 2,
                                     (deployment.start_mount("a"), deployment.start_mount("b"))):
        for name, extend_file in (("ftruncate", lambda descriptor: os.ftruncate(descriptor, 12288)),
                                  ("fallocate", lambda descriptor: os.posix_fallocate(descriptor, 4096, 8192))):
            append_after_extension(directory_a / name, directory_b / name, extend_file)


run_reproduction(run_cases)
