"""With a rollback journal, an SQLite transaction that has lost its lock returns rows of a later commit.

Steps: two databases have 300 rows of value 0. On mount A, one connection reads a row of the first in a transaction, and
one updates a row of the second. Pause A until mount B has updated all rows of both to 1. Other processes on A query the
first database and read its file. The reader then reads all rows, and both connections roll back and query again.
Expected: the transaction reads value 0 or fails, and the next ones read value 1. The writer, whose writes are lost, may
have to reconnect first. --control omits the pause, and updates after the rollbacks.
"""
import contextlib
import signal
import sqlite3
import subprocess
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
QUERY = "SELECT DISTINCT value FROM jobs"
NAMES = ("1.db", "2.db")


def read_values(connection):
    try:
        return [value for value, in connection.execute(QUERY).fetchall()]
    except sqlite3.DatabaseError:
        return "error"


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for name in NAMES:
        subprocess.run(["sqlite3", mount_a / name, "CREATE TABLE jobs (value, payload);"
                        "INSERT INTO jobs SELECT 0, randomblob(3000) FROM generate_series(1, 300)"], check=True)
    # A child of this process would close its descriptors, and so wait for the paused mount.
    shell = subprocess.Popen(["sh"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    updates = "\n".join(f"until sqlite3 {mount_b / name} 'UPDATE jobs SET value = 1'; do sleep 0.2; done"
                        for name in NAMES)
    reader, writer = (sqlite3.connect(mount_a / name) for name in NAMES)
    reader.execute("BEGIN")
    reader.execute("SELECT value FROM jobs LIMIT 1").fetchall()
    writer.execute("UPDATE jobs SET value = 2 WHERE rowid = 1")
    if not IS_CONTROL:
        deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
        shell.communicate(updates)
        deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    subprocess.run(["sqlite3", mount_a / NAMES[0], QUERY], capture_output=True)
    subprocess.run(["cat", mount_a / NAMES[0]], capture_output=True)
    values = read_values(reader)
    check_condition(values in ([0], "error"), f"the transaction read the values {values}")
    for connection in (reader, writer):
        with contextlib.suppress(sqlite3.DatabaseError):
            connection.rollback()
    if IS_CONTROL:
        shell.communicate(updates)
    if not IS_CONTROL and read_values(writer) == "error":
        writer.close()
        writer = sqlite3.connect(mount_a / NAMES[1])
    for role, connection in (("reader", reader), ("writer", writer)):
        values = read_values(connection)
        check_condition(values == [1], f"the {role}'s next transaction read the values {values}")


run_reproduction(run_steps)
