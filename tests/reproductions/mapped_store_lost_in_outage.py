"""A store to a shared mapping is lost in an outage, and the writer's munmap and close succeed.

Steps: on a mount with a timeout of 2 s, a writer maps a file and stores 4 bytes. All servers are paused. A reader on
that mount closes its own descriptor of the file, and the servers resume. The writer stores 4 more bytes in the next
page, and calls munmap and close. Another mount opens and reads the file.
Expected: it has both stores, or a call of the writer fails. With --control, the reader closes after the outage.
"""
import ctypes
import mmap
import multiprocessing
import os
import signal
import sys
import time

from harness import LIBC, capture_result, check_condition, run_reproduction, start_process


def close_reader(path, is_open, should_close):
    descriptor = os.open(path, os.O_RDONLY)
    is_open.set()
    should_close.wait()
    return capture_result(os.close, descriptor)


def signal_servers(deployment, signal_number):
    for process in deployment.server_processes.values():
        process.send_signal(signal_number)


def store_around_outage(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a", timeout_ms=2000) / "array", deployment.start_mount("b") / "array"
    path_b.write_bytes(b"." * 8192)
    is_open, should_close = multiprocessing.Event(), multiprocessing.Event()
    wait_for_reader = start_process(close_reader, path_a, is_open, should_close)
    is_open.wait()
    descriptor = os.open(path_a, os.O_RDWR)
    # Python's mmap module would close a duplicate of the descriptor, and discard that result.
    LIBC.mmap.restype = ctypes.c_void_p
    address = LIBC.mmap(None, 8192, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    ctypes.memmove(address, b"AAAA", 4)

    signal_servers(deployment, signal.SIGSTOP)
    if "--control" not in sys.argv:
        should_close.set()
    time.sleep(6)
    signal_servers(deployment, signal.SIGCONT)
    deployment.wait_for_cluster()
    time.sleep(3)
    should_close.set()
    print("the reader's close returned", wait_for_reader())

    ctypes.memmove(address + 4096, b"BBBB", 4)
    errors = [LIBC.munmap(ctypes.c_void_p(address), 8192), capture_result(os.close, descriptor)]
    content = path_b.read_bytes()
    check_condition(any(errors) or content[:4] + content[4096:4100] == b"AAAABBBB",
                    f"munmap and close returned {errors}, and the file has {content[:4]} and {content[4096:4100]}")


run_reproduction(store_around_outage)
