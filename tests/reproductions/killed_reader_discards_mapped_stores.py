"""Killing a process that only reads a file discards another process's mapped stores, if the writeback has to wait.

Steps: on mount A, `tail -f` has a file open, and another process stores into a shared mapping of it. All servers are
paused for 0.5 s. Meanwhile `tail` gets SIGTERM. After the pause the other process calls msync, and mount B reads.
Expected: msync succeeds, and B reads the store. --control sends the signal before the pause.
"""
import mmap
import os
import signal
import subprocess
import sys
import time

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def signal_servers(deployment, signal_number):
    for process in deployment.server_processes.values():
        process.send_signal(signal_number)


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "file", deployment.start_mount("b") / "file"
    path_a.write_bytes(b"old\n")
    reader = subprocess.Popen(["tail", "-f", "-s", "100", path_a], stdout=subprocess.PIPE)
    reader.stdout.readline()
    time.sleep(0.5)
    mapping = mmap.mmap(os.open(path_a, os.O_RDWR), 4)
    mapping[:] = b"new\n"
    if IS_CONTROL:
        reader.terminate()
        reader.wait()
    signal_servers(deployment, signal.SIGSTOP)
    reader.terminate()
    time.sleep(0.5)
    signal_servers(deployment, signal.SIGCONT)
    reader.wait()
    results = [capture_result(mapping.flush) for _ in range(2)]
    content = path_b.read_bytes()
    check_condition(results == [None, None] and content == b"new\n",
                    f"two calls of msync gave {results}, and B read {content}")


run_reproduction(run_steps)
