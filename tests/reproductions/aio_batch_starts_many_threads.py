"""For each write of an io_submit, the mount starts a thread for each iocb of that call.

Steps: in a new PID namespace, submit 128 sequential writes of 1,000 bytes with one call, and count the new thread ids.
Expected: at most 16 for each write.
"""
import ctypes
import os
import struct
import sys

from harness import LIBC, check_condition, run_reproduction, start_process

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT, IOCB_CMD_PWRITE = 206, 208, 209, 1
WRITE_COUNT, RECORD_SIZE = 128, 1000


def run_steps(deployment):
    deployment.start_cluster(server_count=1)
    descriptor = os.open(deployment.start_mount("a") / "records", os.O_CREAT | os.O_WRONLY)
    context = ctypes.c_ulong(0)
    assert LIBC.syscall(SYS_IO_SETUP, WRITE_COUNT, ctypes.byref(context)) == 0
    record = ctypes.create_string_buffer(b"x" * RECORD_SIZE)
    blocks = [ctypes.create_string_buffer(struct.pack("16xHhIQQq16x", IOCB_CMD_PWRITE, 0, descriptor,
                                                      ctypes.addressof(record), RECORD_SIZE, index * RECORD_SIZE))
              for index in range(WRITE_COUNT)]
    addresses = (ctypes.c_void_p * WRITE_COUNT)(*map(ctypes.addressof, blocks))
    events = ctypes.create_string_buffer(32 * WRITE_COUNT)
    first_id = start_process(os.getpid)()
    assert LIBC.syscall(SYS_IO_SUBMIT, context, WRITE_COUNT, addresses) == WRITE_COUNT
    assert LIBC.syscall(SYS_IO_GETEVENTS, context, WRITE_COUNT, WRITE_COUNT, events, None) == WRITE_COUNT
    thread_count = start_process(os.getpid)() - first_id
    assert os.fstat(descriptor).st_size == WRITE_COUNT * RECORD_SIZE
    check_condition(thread_count <= 16 * WRITE_COUNT, f"{WRITE_COUNT} writes started {thread_count} threads")


if os.getpid() != 1:
    os.execvp("unshare", ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
run_reproduction(run_steps)
