"""Killing an idle SQLite reader during a short stall of the servers damages another process's successful commit.

Steps: all processes use one mount, and a database in WAL mode with 3,000 rows of value 0. One process has queried it
and is idle. Another updates all rows to 1 in a transaction that exceeds SQLite's default cache. All servers are paused
for 0.5 s, during which the idle process gets SIGTERM. The writer then commits and closes.
Expected: if COMMIT succeeds, a new connection reads 3,000 rows of value 1. --control sends the signal before the pause.
"""
import contextlib
import signal
import sqlite3
import subprocess
import sys
import time

from harness import check_condition, run_reproduction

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
    path = deployment.start_mount("a") / "jobs.db"
    run_sql(path, "PRAGMA journal_mode=WAL; CREATE TABLE jobs (value, payload);"
                  "INSERT INTO jobs SELECT 0, randomblob(3000) FROM generate_series(1, 3000)")
    reader = subprocess.Popen(["sqlite3", path], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    print(QUERY, file=reader.stdin, flush=True)
    reader.stdout.readline()
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        connection.execute("UPDATE jobs SET value = 1")
        if IS_CONTROL:
            reader.terminate()
            reader.wait()
        signal_servers(deployment, signal.SIGSTOP)
        time.sleep(0.15)
        reader.terminate()
        time.sleep(0.35)
        signal_servers(deployment, signal.SIGCONT)
        reader.wait()
        try:
            connection.execute("COMMIT")
        except sqlite3.Error as error:
            return print("COMMIT failed:", error)
    rows = run_sql(path, QUERY)
    check_condition(rows == ["1|3000"], f"COMMIT succeeded, and a new connection read value|count {rows}")


run_reproduction(run_steps)
