"""After lease_ms is lowered, a file lock is granted within the time that was confirmed to its holder.

Steps: with lease_ms = 30000, a session takes an flock, and is told that it lasts for about 118 s. Its process is
paused. The cluster is stopped for one lease, and starts with lease_ms = 1500. 64 s later the holder runs for 2 s,
which renews the lock, and is paused again. Another session waits for the lock.
Expected (FLOCK-12): that session gets the lock only after the confirmed time.
With --control, the holder stays paused.
"""
import multiprocessing
import os
import re
import signal
import sys
import time

from harness import check_condition, run_reproduction, start_process, wait_until

OLD_LEASE_S = 30


def hold_lock(deployment, sender):
    with deployment.open_client() as client, client.flock("/file") as confirm_lock:
        sender.send((os.getpid(), time.monotonic() + confirm_lock()))
        time.sleep(600)


def set_lease(deployment, lease_ms):
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        text, match_count = re.subn(r"(?m)^lease_ms .*", f"lease_ms = {lease_ms}", path.read_text())
        assert match_count == 1
        path.write_text(text)


def lower_lease(deployment):
    deployment.initialize_cluster()
    set_lease(deployment, OLD_LEASE_S * 1000)
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client(timeout=100) as client:
        client.create("/file")
    receiver, sender = multiprocessing.Pipe(False)
    start_process(hold_lock, deployment, sender)
    holder_pid, confirmed_end_time = receiver.recv()
    os.kill(holder_pid, signal.SIGSTOP)
    deployment.stop_servers()
    time.sleep(OLD_LEASE_S * 1.01)
    set_lease(deployment, 1500)
    deployment.start_servers()
    assert wait_until(deployment.is_serving, 60)
    time.sleep(2 * OLD_LEASE_S + 4)
    if "--control" not in sys.argv:
        os.kill(holder_pid, signal.SIGCONT)
        time.sleep(2)
        os.kill(holder_pid, signal.SIGSTOP)
    with deployment.open_client(timeout=200) as client, client.flock("/file"):
        margin_s = time.monotonic() - confirmed_end_time
    check_condition(margin_s >= 0, f"the next holder got the lock {margin_s:+.1f} s from the confirmed end")


run_reproduction(lower_lease)
