"""An io_uring write with RWF_NOAPPEND reports success at the wrong offset, or fails.

Steps: A opens a file of 4 bytes with O_APPEND, and B appends 4 bytes. A writes 2 bytes with RWF_NOAPPEND at offset 4
through io_uring. In a second case it writes at offset 0, with no other writer.
Expected: the write lands at its offset, or it fails and changes nothing; the second case must succeed with --strict.
With --control, the calls are pwritev2.
"""
import ctypes
import errno
import mmap
import os
import struct
import sys

from harness import LIBC, capture_result, check_condition, run_reproduction

RWF_NOAPPEND = 0x20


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


def write_at_offset(path_a, path_b, appended_content, offset):
    path_a.write_bytes(b"aaaa")
    descriptor = os.open(path_a, os.O_WRONLY | os.O_APPEND)
    if appended_content:
        with open(path_b, "ab") as file:
            file.write(appended_content)
    if "--control" in sys.argv:
        result = capture_result(os.pwritev, descriptor, [b"XX"], offset, RWF_NOAPPEND)
    else:
        result = Ring().write_bytes(descriptor, b"XX", offset, RWF_NOAPPEND)
    os.close(descriptor)
    expected = bytearray(b"aaaa" + appended_content)
    if result == 2 or "--strict" in sys.argv:
        expected[offset:offset + 2] = b"XX"
    content = path_b.read_bytes()
    check_condition(content == expected, f"the write at offset {offset} returned {result}, and the file has {content}")


def write_without_append(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    write_at_offset(mount_a / "shared", mount_b / "shared", b"bbbb", 4)
    write_at_offset(mount_a / "private", mount_b / "private", b"", 0)


run_reproduction(write_without_append)
