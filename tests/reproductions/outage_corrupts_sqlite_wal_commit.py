"""An outage beyond the mount's timeout damages a later, successful SQLite commit in WAL mode.

Steps: one mount with a timeout of 2 s has a database in WAL mode with 3,000 rows of value 0. A process updates all rows
to 1 in a transaction that exceeds SQLite's default cache. All servers are paused for 4 s. Meanwhile the kernel writes
the -shm file back, here for a `syncfs`. The process then commits and closes.
Expected: if COMMIT succeeds, a new connection reads 3,000 rows of value 1. --control has a timeout of 30 s.
"""
import contextlib
import os
import signal
import sqlite3
import subprocess
import sys
import threading
import time

from harness import LIBC, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
QUERY = "SELECT value, count(*) FROM jobs GROUP BY value;"


def run_sql(path, statement):
    return subprocess.run(["sqlite3", path, statement], text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT).stdout.split()


def signal_servers(deployment, signal_number):
    for process in deployment.server_processes.values():
        process.send_signal(signal_number)


def run_steps(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a", timeout_ms=30000 if IS_CONTROL else 2000) / "jobs.db"
    run_sql(path, "PRAGMA journal_mode=WAL; CREATE TABLE jobs (value, payload);"
                  "INSERT INTO jobs SELECT 0, randomblob(3000) FROM generate_series(1, 3000)")
    directory_descriptor = os.open(path.parent, os.O_RDONLY)
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        connection.execute("UPDATE jobs SET value = 1")
        signal_servers(deployment, signal.SIGSTOP)
        time.sleep(0.2)
        sync_thread = threading.Thread(target=LIBC.syncfs, args=(directory_descriptor,))
        sync_thread.start()
        time.sleep(3.8)
        signal_servers(deployment, signal.SIGCONT)
        sync_thread.join()
        deployment.wait_for_cluster()
        try:
            connection.execute("COMMIT")
        except sqlite3.Error as error:
            return print("COMMIT failed:", error)
    rows = run_sql(path, QUERY)
    check_condition(rows == ["1|3000"], f"COMMIT succeeded, and a new connection read value|count {rows}")


run_reproduction(run_steps)
