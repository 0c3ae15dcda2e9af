"""One io_submit of 256 sequential writes of 1,000 bytes takes many seconds, on one mount with no fault.

Steps: write a new file with 256 calls of io_submit that have one write each. Write another with one call that has all.
Expected: the second takes at most 20 times as long as the first, plus 2 s. --control submits both one at a time.
"""
import ctypes
import os
import struct
import sys

from harness import LIBC, check_condition, measure_duration_s, run_reproduction

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT, IOCB_CMD_PWRITE = 206, 208, 209, 1
WRITE_COUNT, RECORD_SIZE = 256, 1000


def write_file(path, batch_size):
    context = ctypes.c_ulong(0)
    assert LIBC.syscall(SYS_IO_SETUP, WRITE_COUNT, ctypes.byref(context)) == 0
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    record = ctypes.create_string_buffer(b"x" * RECORD_SIZE)
    for start_index in range(0, WRITE_COUNT, batch_size):
        blocks = [ctypes.create_string_buffer(struct.pack("16xHhIQQq16x", IOCB_CMD_PWRITE, 0, descriptor,
                                                          ctypes.addressof(record), RECORD_SIZE, index * RECORD_SIZE))
                  for index in range(start_index, start_index + batch_size)]
        addresses = (ctypes.c_void_p * batch_size)(*map(ctypes.addressof, blocks))
        assert LIBC.syscall(SYS_IO_SUBMIT, context, batch_size, addresses) == batch_size
        events = ctypes.create_string_buffer(32 * batch_size)
        assert LIBC.syscall(SYS_IO_GETEVENTS, context, batch_size, batch_size, events, None) == batch_size
    assert os.fstat(descriptor).st_size == WRITE_COUNT * RECORD_SIZE


def run_steps(deployment):
    deployment.start_cluster()
    mount = deployment.start_mount("a")
    single_duration_s = measure_duration_s(write_file, mount / "single", 1)
    batch_duration_s = measure_duration_s(write_file, mount / "batch", 1 if "--control" in sys.argv else WRITE_COUNT)
    check_condition(batch_duration_s < 20 * single_duration_s + 2,
                    f"the batch took {batch_duration_s:.2f} s, and single submissions {single_duration_s:.2f} s")


run_reproduction(run_steps)
