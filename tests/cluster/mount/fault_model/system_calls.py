"""The system calls that Python lacks, for x86-64. A failed call raises OSError."""
import ctypes
import mmap
import os
import struct

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.syscall.restype = ctypes.c_long
SYS_MMAP, SYS_MUNMAP, SYS_READ, SYS_FALLOCATE, SYS_FACCESSAT2 = 9, 11, 0, 285, 439
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT, SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 206, 208, 209, 425, 426
IOCB_CMD_PWRITE, IORING_OP_WRITE, IORING_ENTER_GETEVENTS, IORING_OFF_SQES = 1, 23, 1, 0x10000000
KEEP_SIZE_AND_PUNCH_HOLE, EFFECTIVE_IDS_AND_EMPTY_PATH = 0x3, 0x1200


def check_result(result):
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def call_kernel(*arguments):
    result = LIBC.syscall(*(ctypes.c_long(value) if isinstance(value, int) else value for value in arguments))
    return check_result(-ctypes.get_errno() if result == -1 else result)


def punch_hole(descriptor, offset, byte_count):
    call_kernel(SYS_FALLOCATE, descriptor, KEEP_SIZE_AND_PUNCH_HOLE, offset, byte_count)


def check_read_access(descriptor, uid):
    LIBC.setfsuid(uid)
    try:
        return call_kernel(SYS_FACCESSAT2, descriptor, b"", os.R_OK, EFFECTIVE_IDS_AND_EMPTY_PATH) == 0
    except PermissionError:
        return False
    finally:
        LIBC.setfsuid(0)


def store_bytes(descriptor, data, offset):
    """The kernel copies data into a shared mapping, so a failed page fault gives EFAULT and not SIGBUS."""
    length = offset + len(data)
    address = call_kernel(SYS_MMAP, 0, length, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    try:
        with open(os.memfd_create("source"), "r+b", buffering=0) as source:
            os.pwrite(source.fileno(), data, 0)
            return call_kernel(SYS_READ, source.fileno(), address + offset, len(data))
    finally:
        call_kernel(SYS_MUNMAP, address, length)


class AioContext:
    def __init__(self):
        self.context = ctypes.c_ulong()
        call_kernel(SYS_IO_SETUP, 1, ctypes.byref(self.context))

    def write_bytes(self, descriptor, data, offset):
        buffer, event = ctypes.create_string_buffer(data), ctypes.create_string_buffer(32)
        block = ctypes.create_string_buffer(struct.pack("16xHhIQQq16x", IOCB_CMD_PWRITE, 0, descriptor,
                                                        ctypes.addressof(buffer), len(data), offset))
        call_kernel(SYS_IO_SUBMIT, self.context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(block))))
        call_kernel(SYS_IO_GETEVENTS, self.context, 1, 1, event, 0)
        return check_result(struct.unpack_from("16xq", event)[0])


class Uring:
    """A ring with one submission entry."""

    def __init__(self):
        parameters = ctypes.create_string_buffer(120)
        self.descriptor = call_kernel(SYS_IO_URING_SETUP, 1, parameters)
        self.completion_count, self.tail_offset, array_offset, self.head_offset, self.completions_offset = \
            struct.unpack_from("4xI36xI16xI12xI16xI", parameters)
        self.rings = mmap.mmap(self.descriptor, array_offset + 4)
        self.entry = mmap.mmap(self.descriptor, 64, offset=IORING_OFF_SQES)
        self.write_count = 0

    def write_bytes(self, descriptor, data, offset):
        buffer = ctypes.create_string_buffer(data)
        self.entry[:] = struct.pack("B3xiQQI36x", IORING_OP_WRITE, descriptor, offset, ctypes.addressof(buffer),
                                    len(data))
        completion_offset = self.completions_offset + 16 * (self.write_count % self.completion_count)
        self.write_count += 1
        struct.pack_into("I", self.rings, self.tail_offset, self.write_count)
        call_kernel(SYS_IO_URING_ENTER, self.descriptor, 1, 1, IORING_ENTER_GETEVENTS, 0, 0)
        [result] = struct.unpack_from("8xi", self.rings, completion_offset)
        struct.pack_into("I", self.rings, self.head_offset, self.write_count)
        return check_result(result)
