"""The rollback of an SQLite connection that has lost its lock destroys the rollback journal of the next holder.

Steps: with journal_mode=TRUNCATE, a process on mount A updates one row, without a commit. Pause A until a connection on
mount B has updated all 3,000 rows from 0 to 1, without a commit. The first process rolls back, and then the second.
Expected: all rows have the value 0. --control lets the first process roll back before the second starts.
"""
import signal
import sqlite3
import subprocess
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
OLD_PROGRAM = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
connection.execute("PRAGMA journal_mode=TRUNCATE")
connection.execute("UPDATE jobs SET value = 2 WHERE rowid = 1")
print(flush=True)
input()
connection.rollback()
"""


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "jobs.db", deployment.start_mount("b") / "jobs.db"
    subprocess.run(["sqlite3", path_a, "CREATE TABLE jobs (value, payload);"
                    "INSERT INTO jobs SELECT 0, randomblob(3000) FROM generate_series(1, 3000)"], check=True)
    old_process = subprocess.Popen([sys.executable, "-c", OLD_PROGRAM, path_a], stdin=subprocess.PIPE,
                                   stdout=subprocess.PIPE)
    old_process.stdout.readline()
    if IS_CONTROL:
        old_process.communicate(b"\n")
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    connection = sqlite3.connect(path_b, timeout=60)
    connection.execute("PRAGMA journal_mode=TRUNCATE")
    connection.execute("UPDATE jobs SET value = 1")
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    if not IS_CONTROL:
        old_process.communicate(b"\n")
    connection.rollback()
    connection.close()
    rows = sqlite3.connect(path_b).execute("SELECT value, count(*) FROM jobs GROUP BY value").fetchall()
    check_condition(rows == [(0, 3000)], f"after two rollbacks, (value, row count) are {rows}")


run_reproduction(run_steps)
