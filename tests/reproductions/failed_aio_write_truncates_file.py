"""An AIO write that fails in the kernel truncates the file, and destroys what another mount has appended and fsynced.

Steps: on mount A, open a file of 4 KiB with O_DIRECT. On mount B, append 1 MiB, fsync and close. On A, submit an AIO
write beyond those bytes, from a buffer that is not readable. It fails with EFAULT. Read the file on B.
Expected: the failed write changes nothing, as on a local file system. --control uses pwrite instead of AIO.
"""
import ctypes
import errno
import mmap
import os
import struct
import sys

from harness import LIBC, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = {"x86_64": (206, 208, 209), "aarch64": (0, 4, 2)}[os.uname().machine]
IOCB_CMD_PWRITE = 1
CONTENT = b"a" * 4096 + b"b" * (1 << 20)


def submit_write(descriptor, address, byte_count, offset):
    """Returns the result of one AIO write: a count, or a negative errno."""
    context, event = ctypes.c_ulong(), ctypes.create_string_buffer(32)
    assert LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    block = ctypes.create_string_buffer(
        struct.pack("QIIHhIQQqQII", 0, 0, 0, IOCB_CMD_PWRITE, 0, descriptor, address, byte_count, offset, 0, 0, 0))
    if LIBC.syscall(SYS_IO_SUBMIT, context, ctypes.c_long(1),
                    ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) < 0:
        return -ctypes.get_errno()
    assert LIBC.syscall(SYS_IO_GETEVENTS, context, ctypes.c_long(1), ctypes.c_long(1), event, None) == 1
    return struct.unpack("QQqq", event.raw)[2]


def write_beside_append(path_a, path_b):
    path_a.write_bytes(CONTENT[:4096])
    descriptor = os.open(path_a, os.O_WRONLY | os.O_DIRECT)
    with open(path_b, "ab", buffering=0) as file:
        file.write(CONTENT[4096:])
        os.fsync(file.fileno())
    buffer = mmap.mmap(-1, 4096)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    assert LIBC.mprotect(ctypes.c_void_p(address), ctypes.c_size_t(4096), 0) == 0
    if IS_CONTROL:
        LIBC.pwrite(descriptor, ctypes.c_void_p(address), ctypes.c_size_t(4096), ctypes.c_long(len(CONTENT)))
        result = -ctypes.get_errno()
    else:
        result = submit_write(descriptor, address, 4096, len(CONTENT))
    os.close(descriptor)
    return errno.errorcode[-result], path_b.read_bytes()


def run_steps(deployment):
    deployment.start_cluster()
    assert write_beside_append(deployment.root / "local", deployment.root / "local") == ("EFAULT", CONTENT)
    error_name, content = write_beside_append(deployment.start_mount("a") / "file",
                                              deployment.start_mount("b") / "file")
    check_condition(content == CONTENT,
                    f"the write failed with {error_name}, and the file has {len(content)} of {len(CONTENT)} bytes")


run_reproduction(run_steps)
