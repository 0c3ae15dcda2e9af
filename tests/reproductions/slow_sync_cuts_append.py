"""The mount's own sync of a growing file cuts an append short, and delays the publication of a write.

Steps: strace delays each fdatasync of mount A by 0.6 s, as a busy data directory does. No program calls fsync.
1. A process on mount A appends 10 bytes and keeps the file open. The library polls the size.
2. That process makes 3 appends of 17 MiB, while a process on mount B appends 10 bytes every 50 ms.
Expected: the write is published within 1 s, and each append is whole.
--control: fdatasync is traced, but not delayed.
"""
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

from harness import check_condition, measure_duration_s, run_reproduction, start_process, wait_until

IS_CONTROL = "--control" in sys.argv
APPEND_BYTES = 17 << 20


def delay_syncs(pid):
    injection = [] if IS_CONTROL else ["-e", "inject=fdatasync:delay_enter=600000"]
    subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fdatasync", *injection, "-p", str(pid)])
    assert wait_until(lambda: all("TracerPid:\t0" not in path.read_text()
                                  for path in Path(f"/proc/{pid}/task").glob("*/status")), 10)


def append_records(path, stop_event):
    with open(path, "ab", buffering=0) as file:
        while not stop_event.wait(0.05):
            file.write(b"b" * 10)


def check_appends(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    delay_syncs(deployment.mount_processes["a"].pid)
    with open(mount_a / "log", "ab", buffering=0) as file:
        with deployment.open_client() as client:
            file.write(b"a" * 10)
            delay_s = measure_duration_s(wait_until, lambda: client.stat("/log").st_size == 10, 10)
        check_condition(delay_s <= 1, f"the write was published after {delay_s:.2f} s")
        stop_event = multiprocessing.Event()
        wait = start_process(append_records, mount_b / "log", stop_event)
        byte_counts = []
        for _ in range(3):
            time.sleep(1)
            byte_counts.append(file.write(b"a" * APPEND_BYTES))
        stop_event.set()
        wait()
    check_condition(set(byte_counts) == {APPEND_BYTES}, f"appends of {APPEND_BYTES} bytes returned {byte_counts}")


run_reproduction(check_appends)
