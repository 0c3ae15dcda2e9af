"""A mount without memory for page images takes its own change of a page for a conflict with a mapped store.

Steps: on mount A, write 257 MiB through an O_RDWR descriptor, which stays open. Map a second file, and punch a hole
into its first page. While that call waits for the write lock of the paused mount B, store into that page.
Expected: msync succeeds, and the page has the store and the hole. --control omits the 257 MiB.
"""
import ctypes
import mmap
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import get_native_id

from harness import LIBC, capture_result, check_condition, run_reproduction, wait_until

FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2


def run_steps(deployment):
    deployment.start_cluster(server_count=1)
    mount_a, mount_b = (deployment.start_mount(name, timeout_ms=300_000) for name in "ab")
    large_file = os.open(mount_a / "large", os.O_CREAT | os.O_RDWR)
    for _ in range(0 if "--control" in sys.argv else 257):
        os.write(large_file, b"x" * (1 << 20))
    os.fsync(large_file)

    (mount_b / "small").write_bytes(b"." * 2 * mmap.PAGESIZE)
    descriptor = os.open(mount_a / "small", os.O_RDWR)
    mapping = mmap.mmap(descriptor, mmap.PAGESIZE)
    assert mapping[:3] == b"..."
    os.pwrite(os.open(mount_b / "small", os.O_WRONLY), b"b", mmap.PAGESIZE)
    deployment.mount_processes["b"].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, deployment.mount_processes["b"].pid, os.WSTOPPED)
    with ThreadPoolExecutor(1) as executor:
        wait_channel = Path(f"/proc/self/task/{executor.submit(get_native_id).result()}/wchan")
        punch = executor.submit(LIBC.fallocate, descriptor, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE,
                                ctypes.c_long(1), ctypes.c_long(1))
        assert wait_until(lambda: punch.done() or wait_channel.read_text() == "request_wait_answer", 120)
        mapping[0] = ord("s")
        deployment.mount_processes["b"].send_signal(signal.SIGCONT)
        assert punch.result() == 0
    error = capture_result(mapping.flush)
    content = (mount_a / "small").read_bytes()[:3]
    check_condition(error is None and content == b"s\0.", f"msync returned {error}, and the file starts with {content}")


run_reproduction(run_steps)
