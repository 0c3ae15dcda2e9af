"""Ctrl-C does not interrupt the function that a Python flock block yields, while the cluster is unreachable.

Steps: a process holds `with client.flock(path) as confirm_lock` and calls confirm_lock() in a loop. Pause all servers
until the lock lease is overdue (11 s), so that the call waits. Send SIGINT. With --control, the loop calls client.chmod
instead.
Expected: the waiting call raises KeyboardInterrupt within 2 s.
"""
import os
import select
import signal
import subprocess
import sys
import time

from harness import PREFIX, check_condition, measure_duration_s, run_reproduction

PROGRAM = """
import os, signal, sys, time, fieldlock
signal.signal(signal.SIGINT, signal.default_int_handler)
client = fieldlock.Client()
with client.flock("/file") as confirm_lock:
    print("locked", flush=True)
    try:
        while True:
            client.chmod("/file", 0o644) if "--control" in sys.argv else confirm_lock()
            time.sleep(0.05)
    except KeyboardInterrupt:
        print("interrupted", flush=True)
        os._exit(0)
"""


def interrupt_wait(deployment):
    deployment.start_cluster()
    deployment.run_cli("create", "/file")
    holder = subprocess.Popen([sys.executable, "-c", PROGRAM, *sys.argv[1:]], stdout=subprocess.PIPE, text=True,
                              env={**os.environ, "PYTHONPATH": str(PREFIX / "lib/python3/dist-packages")})
    assert holder.stdout.readline() == "locked\n"
    for process in deployment.server_processes.values():
        process.send_signal(signal.SIGSTOP)
    time.sleep(11)
    holder.send_signal(signal.SIGINT)
    delay_s = measure_duration_s(select.select, [holder.stdout], [], [], 40)
    check_condition(delay_s < 2, f"KeyboardInterrupt came {delay_s:.1f} s after SIGINT")


run_reproduction(interrupt_wait)
