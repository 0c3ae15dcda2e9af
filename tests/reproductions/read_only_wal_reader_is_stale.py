"""A read-only SQLite connection to a database in WAL mode never sees the commits of another mount, and gets no error.

Steps: root creates a database in WAL mode on mount A, with mode 0644, and leaves its -wal and -shm files in place.
On mount B, uid 1000 connects and queries one row. Three times, a short connection on A then updates the row,
checkpoints and closes, and the connection on B repeats its query.
Expected: each query returns the committed value, or fails. --control runs the reader on mount A.
"""
import os
import sqlite3
import subprocess
import sys

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv


def run_sql(path, *commands):
    subprocess.run(["sqlite3", path, *commands], check=True, stdout=subprocess.DEVNULL)


def read_after_commits(writer_path, reader_path):
    os.seteuid(1000)
    connection = sqlite3.connect(reader_path, isolation_level=None)
    connection.execute("SELECT value FROM jobs").fetchall()
    os.seteuid(0)
    results = []
    for value in (1, 2, 3):
        run_sql(writer_path, f"UPDATE jobs SET value = {value}; PRAGMA wal_checkpoint(TRUNCATE)")
        try:
            results.append((value, connection.execute("SELECT value FROM jobs").fetchall()[0][0]))
        except sqlite3.OperationalError as error:
            print("the query failed:", error)
    return results


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    run_sql(mount_a / "jobs.db", ".filectrl persist_wal 1",
            "PRAGMA journal_mode=WAL; CREATE TABLE jobs (value); INSERT INTO jobs VALUES (0)")
    reader_mount = mount_a if IS_CONTROL else mount_b
    results = start_process(read_after_commits, mount_a / "jobs.db", reader_mount / "jobs.db")()
    check_condition(all(expected == actual for expected, actual in results), f"(committed, read) values: {results}")


run_reproduction(run_steps)
