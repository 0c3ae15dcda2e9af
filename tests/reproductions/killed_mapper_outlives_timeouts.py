"""In an outage, a killed process with a dirty shared mapping exits only after many timeouts.

Steps: on a mount with a timeout of 2 s, a process stores into every second page of a mapping of 8 MiB. Pause all
servers, and kill the process.
Expected: it exits within 10 timeouts. --control stores into one page.
"""
import signal
import subprocess
import sys
import time

from harness import check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
PROGRAM = """
import mmap, sys
with open(sys.argv[1], "w+b") as file:
    file.truncate(8 << 20)
    mapping = mmap.mmap(file.fileno(), 0)
    for index in range(int(sys.argv[2])):
        mapping[index * 8192] = 1
    print(flush=True)
    input()
"""


def run_steps(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a", timeout_ms=2000) / "array"
    process = subprocess.Popen([sys.executable, "-c", PROGRAM, path, "1" if IS_CONTROL else "1024"],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    process.stdout.readline()
    for server_process in deployment.server_processes.values():
        server_process.send_signal(signal.SIGSTOP)
    time.sleep(2)
    process.kill()
    start_time = time.monotonic()
    has_exited = wait_until(lambda: process.poll() is not None, 40)
    duration_s = time.monotonic() - start_time
    check_condition(duration_s < 20, f"{duration_s:.1f} s after SIGKILL, has_exited={has_exited}")


run_reproduction(run_steps)
