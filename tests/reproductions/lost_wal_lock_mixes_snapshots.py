"""A SQLite read transaction that has lost its locks returns rows of a later commit, from the page cache.

Steps: a database in WAL mode has 300 rows of value 0. A process on mount A starts a transaction and reads one row. A
is paused until mount B has updated all rows to 1. Other processes on A then query the database and read its file. The
first process reads all rows, ends its transaction, and queries again after a new connection on A has.
Expected: the first process gets value 0 or an error in its transaction, and value 1 or an error afterwards. The last
new connection reads value 1. --control omits the pause, and updates on A.
"""
import signal
import sqlite3
import subprocess
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
QUERY = "SELECT DISTINCT value FROM jobs"


def run_sql(path, statement):
    return subprocess.run(["sqlite3", path, statement], text=True, capture_output=True)


def read_values(connection):
    try:
        return [value for value, in connection.execute(QUERY).fetchall()]
    except sqlite3.DatabaseError:  # SQLite reports EIO of a read as "malformed".
        return "error"


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "jobs.db", deployment.start_mount("b") / "jobs.db"
    run_sql(path_a, "PRAGMA journal_mode=WAL; CREATE TABLE jobs (value, payload);"
                    "INSERT INTO jobs SELECT 0, randomblob(3000) FROM generate_series(1, 300)").check_returncode()
    # A child of this process would close its descriptors, and so wait for the paused mount.
    shell = subprocess.Popen(["sh"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    connection = sqlite3.connect(path_a, isolation_level=None)
    connection.execute("BEGIN")
    connection.execute("SELECT value FROM jobs LIMIT 1").fetchall()
    if not IS_CONTROL:
        deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    shell.communicate(f"until sqlite3 {path_a if IS_CONTROL else path_b} 'UPDATE jobs SET value = 1'; do :; done")
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    print("a new connection gave", run_sql(path_a, QUERY))
    subprocess.run(["cat", path_a], stdout=subprocess.DEVNULL)
    values = read_values(connection)
    check_condition(values in ([0], "error"), f"the transaction read the values {values}")
    connection.rollback()
    result = run_sql(path_a, QUERY)
    check_condition(result.stdout == "1\n", f"after that transaction, a new connection gave {result}")
    subprocess.run(["cat", path_a], stdout=subprocess.DEVNULL)
    values = read_values(connection)
    check_condition(values == [1] or (values == "error" and not IS_CONTROL),
                    f"the next transaction read the values {values}")


run_reproduction(run_steps)
