"""The rollback of an SQLite connection that has lost its locks erases the index of a new connection's transaction.

Steps: in WAL mode, a process on mount A inserts 3,000 rows without a commit. Pause A until its locks have
ended. A second process on A updates 3,000 other rows. The first one rolls back, and then the second one commits.
Expected: the second transaction fails, or applies wholly. --control rolls back before the second process connects.
"""
import contextlib
import sqlite3
import subprocess
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
ROW_COUNT = 3000
OLD_PROGRAM = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
connection.executescript("CREATE TABLE other (value)")  # The log then has a committed frame.
connection.executemany("INSERT INTO jobs VALUES (0, zeroblob(2000))", [()] * 3000)
print(flush=True)
input()
connection.rollback()
"""


def run_steps(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a") / "jobs.db"
    subprocess.run(["sqlite3", path, "PRAGMA journal_mode=WAL; CREATE TABLE jobs (version, payload); INSERT INTO jobs "
                    f"SELECT 1, zeroblob(2000) FROM generate_series(1, {ROW_COUNT})"], check=True)
    old_process = subprocess.Popen([sys.executable, "-c", OLD_PROGRAM, path], stdin=subprocess.PIPE,
                                   stdout=subprocess.PIPE)
    old_process.stdout.readline()
    deployment.pause_mount_until_unlocked("a", "/jobs.db", "/jobs.db-shm")
    if IS_CONTROL:
        old_process.communicate(b"\n")
    expected_version = 2
    try:
        with contextlib.closing(sqlite3.connect(path)) as connection:
            connection.execute("UPDATE jobs SET version = 2")
            if not IS_CONTROL:
                old_process.communicate(b"\n")
            connection.commit()
    except sqlite3.DatabaseError as error:
        print("the second transaction failed:", error)
        expected_version = 1
    if old_process.returncode is None:
        old_process.communicate(b"\n")
    connection = sqlite3.connect(path, timeout=120)
    rows = connection.execute("SELECT version, count(*) FROM jobs GROUP BY version").fetchall()
    check_condition(rows == [(expected_version, ROW_COUNT)], f"(version, row count) are {rows}")
    integrity = connection.execute("PRAGMA integrity_check").fetchall()
    check_condition(integrity == [("ok",)], f"integrity_check gave {integrity}")


run_reproduction(run_steps)
