"""Killing a process during its AIO write truncates the file, and destroys what another mount has written and fsynced.

Steps: in each round, a process on mount A opens a new file with O_DIRECT. Mount B writes 64 MiB further on, fsyncs and
closes. The process then writes consecutive blocks below that offset by AIO, from new buffers, and gets SIGKILL after a
few milliseconds. Another process on A calls statfs in a loop. Read the size on B.
Expected: B's bytes are still there. --control writes with pwrite.
"""
import ctypes
import mmap
import os
import random
import signal
import struct
import sys
import time

from harness import LIBC, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = {"x86_64": (206, 208, 209), "aarch64": (0, 4, 2)}[os.uname().machine]
IOCB_CMD_PWRITE = 1
DURATION_S = 60
BLOCK_BYTES = 512 << 10


def write_blocks(path, ready_descriptor, start_descriptor):
    descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT)
    context, event = ctypes.c_ulong(), ctypes.create_string_buffer(32)
    assert LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    buffer = mmap.mmap(-1, 100 * BLOCK_BYTES)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    os.write(ready_descriptor, b"r")
    os.read(start_descriptor, 1)
    for offset in range(0, len(buffer), BLOCK_BYTES):
        if IS_CONTROL:
            os.pwrite(descriptor, memoryview(buffer)[offset:offset + BLOCK_BYTES], offset)
        else:
            block = ctypes.create_string_buffer(struct.pack(
                "QIIHhIQQqQII", 0, 0, 0, IOCB_CMD_PWRITE, 0, descriptor, address + offset, BLOCK_BYTES, offset, 0, 0,
                0))
            LIBC.syscall(SYS_IO_SUBMIT, context, ctypes.c_long(1),
                         ctypes.byref(ctypes.c_void_p(ctypes.addressof(block))))
            LIBC.syscall(SYS_IO_GETEVENTS, context, ctypes.c_long(1), ctypes.c_long(1), event, None)
        if offset == 0:
            os.write(ready_descriptor, b"w")


def call_statfs(path):
    while True:
        os.statvfs(path)


def fork_function(function, *arguments):
    if pid := os.fork():
        return pid
    try:
        function(*arguments)
    finally:
        os._exit(0)


def run_steps(deployment):
    deployment.start_cluster(content_retention_ms=1000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    fork_function(call_statfs, mount_a)
    ready_pipe, start_pipe = os.pipe(), os.pipe()
    end_time = time.monotonic() + DURATION_S
    round_count, size, expected_size = 0, 0, (64 << 20) + 6
    while time.monotonic() < end_time:
        round_count += 1
        (mount_b / "file").touch()
        pid = fork_function(write_blocks, mount_a / "file", ready_pipe[1], start_pipe[0])
        os.read(ready_pipe[0], 1)
        descriptor = os.open(mount_b / "file", os.O_WRONLY)
        os.pwrite(descriptor, b"result", 64 << 20)
        os.fsync(descriptor)
        os.close(descriptor)
        os.write(start_pipe[1], b"s")
        os.read(ready_pipe[0], 1)
        time.sleep(random.uniform(0, 0.003))
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        time.sleep(0.01)
        if (size := os.stat(mount_b / "file").st_size) != expected_size:
            break
        os.unlink(mount_b / "file")
    check_condition(size == expected_size, f"after kill {round_count}, the file has {size} of {expected_size} bytes")


run_reproduction(run_steps)
