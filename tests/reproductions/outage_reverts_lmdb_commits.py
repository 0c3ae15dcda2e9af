"""An outage beyond the mount's timeout discards the stores into LMDB's lock file, and with them synced commits.

Steps: on one mount with a timeout of 2 s, a process commits and syncs keys 1 to 3 in LMDB. All servers are paused for
4 s. Meanwhile the kernel writes lock.mdb back, here for a `syncfs`. Afterwards `cat` reads lock.mdb, as a backup or a
second LMDB process would. The first process commits key 4, and opens the database again. It needs liblmdb.so.0.
Expected: every key whose commit succeeded exists. --control has a timeout of 30 s.
"""
import os
import signal
import subprocess
import sys
import threading
import time

from harness import LIBC, check_condition, run_reproduction
from lmdb_environment import Environment

IS_CONTROL = "--control" in sys.argv


def signal_servers(deployment, signal_number):
    for process in deployment.server_processes.values():
        process.send_signal(signal_number)


def run_steps(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a", timeout_ms=30000 if IS_CONTROL else 2000)
    directory_descriptor = os.open(path, os.O_RDONLY)
    environment = Environment(path)
    committed_keys = [number for number in (1, 2, 3) if environment.put_key(number)]
    signal_servers(deployment, signal.SIGSTOP)
    time.sleep(0.2)
    sync_thread = threading.Thread(target=LIBC.syncfs, args=(directory_descriptor,))
    sync_thread.start()
    time.sleep(3.8)
    signal_servers(deployment, signal.SIGCONT)
    sync_thread.join()
    deployment.wait_for_cluster()
    subprocess.run(["cat", path / "lock.mdb"], stdout=subprocess.DEVNULL, check=True)
    if environment.put_key(4):
        committed_keys.append(4)
    environment.close()
    environment = Environment(path)
    keys = [number for number in (1, 2, 3, 4) if environment.has_key(number)]
    check_condition(set(committed_keys) <= set(keys), f"keys {committed_keys} were committed, and {keys} exist")


run_reproduction(run_steps)
