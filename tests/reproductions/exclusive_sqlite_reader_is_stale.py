"""After a lost lock, a SQLite connection with locking_mode=EXCLUSIVE returns outdated rows.

Steps: a connection on mount A, with that mode, reads a row of value 0. Pause A until mount B has updated it to 1. A
resumes, and the connection repeats its query.
Expected: it reads 1, or fails. --control leaves the default locking mode, and omits the pause.
"""
import signal
import sqlite3
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
QUERY = "SELECT value FROM jobs"


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "jobs.db", deployment.start_mount("b") / "jobs.db"
    writer = sqlite3.connect(path_b, timeout=120)
    writer.executescript("CREATE TABLE jobs (value); INSERT INTO jobs VALUES (0)")
    reader = sqlite3.connect(path_a)
    reader.execute(f"PRAGMA locking_mode={'NORMAL' if IS_CONTROL else 'EXCLUSIVE'}").fetchall()
    reader.execute(QUERY).fetchall()
    if not IS_CONTROL:
        deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    writer.executescript("UPDATE jobs SET value = 1")
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    try:
        rows = reader.execute(QUERY).fetchall()
    except sqlite3.DatabaseError:
        rows = "error"
    check_condition(rows in ([(1,)], "error"), f"the second query gave {rows}")


run_reproduction(run_steps)
