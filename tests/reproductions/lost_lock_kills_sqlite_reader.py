"""An SQLite process that maps its database dies of SIGBUS after it has lost its lock.

Steps: a process on mount A sets mmap_size, starts a transaction and reads one of 3,000 rows. Pause A until mount B has
updated a row. The process then reads all rows.
Expected: it gets the rows or an error, not a signal. --control leaves mmap_size at 0.
"""
import signal
import sqlite3
import subprocess
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
READER_PROGRAM = """
import contextlib, sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
connection.executescript(f"PRAGMA mmap_size={sys.argv[2]}; BEGIN; SELECT value FROM jobs LIMIT 1")
print(flush=True)
input()
with contextlib.suppress(sqlite3.DatabaseError):
    connection.execute("SELECT sum(value) FROM jobs").fetchall()
"""


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "jobs.db", deployment.start_mount("b") / "jobs.db"
    subprocess.run(["sqlite3", path_b, "CREATE TABLE jobs (value, payload);"
                    "INSERT INTO jobs SELECT 0, randomblob(3000) FROM generate_series(1, 3000)"], check=True)
    reader = subprocess.Popen([sys.executable, "-c", READER_PROGRAM, path_a, "0" if IS_CONTROL else "100000000"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    reader.stdout.readline()
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    sqlite3.connect(path_b, timeout=120).executescript("UPDATE jobs SET value = 1 WHERE rowid = 1")
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    reader.communicate(b"\n")
    check_condition(reader.returncode == 0, f"the reader exited with {reader.returncode}")


run_reproduction(run_steps)
