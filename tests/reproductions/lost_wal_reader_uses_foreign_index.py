"""An SQLite read transaction that has lost its locks uses another mount's index, and misses an earlier commit.

Steps: in WAL mode, a process on mount A updates 750 of 3,000 rows from 0 to 1, commits, and starts a read transaction.
Pause A until mount B has checkpointed the log and created a table. A second connection of the same process tries a
query, which fails. The first one then reads all rows.
Expected: it gets the 750 rows of value 1, or an error. --control omits the pause and the statements on B.
"""
import contextlib
import signal
import sqlite3
import subprocess
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
QUERY = "SELECT value, count(*) FROM jobs GROUP BY value"


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "jobs.db", deployment.start_mount("b") / "jobs.db"
    subprocess.run(["sqlite3", path_a, "PRAGMA journal_mode=WAL; CREATE TABLE jobs (value, payload);"
                    "INSERT INTO jobs SELECT 0, randomblob(3000) FROM generate_series(1, 3000)"], check=True)
    # A child of this process would close its descriptors, and so wait for the paused mount.
    shell = subprocess.Popen(["sh"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    reader, writer = (sqlite3.connect(path_a, isolation_level=None) for _ in range(2))
    reader.execute(QUERY).fetchall()
    writer.execute("UPDATE jobs SET value = 1 WHERE rowid % 4 = 0")
    expected_rows = reader.execute(QUERY).fetchall()
    reader.execute("BEGIN")
    reader.execute("SELECT value FROM jobs LIMIT 1").fetchall()
    writer.execute("CREATE TABLE later (value)")  # The next query of `writer` then needs a lock of its own.
    if not IS_CONTROL:
        deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
        shell.communicate(f"until sqlite3 {path_b} 'PRAGMA wal_checkpoint; CREATE TABLE other (value)'; do :; done")
        deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    with contextlib.suppress(sqlite3.DatabaseError):
        writer.execute("SELECT value FROM jobs LIMIT 1").fetchall()
    try:
        rows = reader.execute(QUERY).fetchall()
    except sqlite3.DatabaseError as error:
        return print("the query failed:", error)
    check_condition(rows == expected_rows, f"the transaction read (value, count) {rows}, not {expected_rows}")


run_reproduction(run_steps)
