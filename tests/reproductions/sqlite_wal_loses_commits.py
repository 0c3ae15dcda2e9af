"""SQLite in WAL mode on two mounts loses committed transactions with no error.

Steps: for 40 s, one process on each mount uses one database with journal_mode=WAL and synchronous=FULL. Each
transaction reads a table, and inserts a row into it and into three others. strace delays each pwrite of mount A by
WRITE_DELAY_MS (20 by default), as a loaded data directory does. Both processes close, and a new one reads the database.
Expected: every row whose COMMIT succeeded is present. A refusal of WAL mode, or any error of a transaction, is
acceptable. With --control, both processes use mount A.
"""
import collections
import os
import random
import sqlite3
import subprocess
import sys
import time

from harness import check_condition, run_reproduction, start_process

DURATION_S = 40
WRITE_DELAY_MS = int(os.environ.get("WRITE_DELAY_MS", "20"))


def create_database(path):
    connection = sqlite3.connect(path, isolation_level=None)
    # These tables put the hash slots of one transaction on four pages of the -shm file.
    connection.executescript("".join(f"CREATE TABLE table{index} (name TEXT);" for index in range(18)) +
                             "CREATE TABLE records (name TEXT)")
    try:
        print("journal mode:", connection.execute("PRAGMA journal_mode=WAL").fetchone()[0])
    except sqlite3.Error as error:
        print("WAL mode is refused:", error)
    connection.close()


def run_transactions(path, deadline):
    connection = sqlite3.connect(path, isolation_level=None, timeout=10)
    committed_names, errors = [], collections.Counter()
    while time.monotonic() < deadline:
        name = os.urandom(4).hex()
        try:
            connection.execute("PRAGMA synchronous=FULL")
            connection.execute("BEGIN")
            connection.execute("SELECT count(*) FROM records").fetchall()
            connection.execute("INSERT INTO records VALUES (?)", (name,))
            for index in (0, 5, 11):
                connection.execute(f"INSERT INTO table{index} VALUES (?)", (name,))
            connection.execute("COMMIT")
            committed_names.append(name)
            time.sleep(random.uniform(0, 0.2))
        except sqlite3.Error as error:
            errors[str(error)] += 1
            connection.rollback()
    connection.close()
    return committed_names, errors


def read_rows(path):
    try:
        connection = sqlite3.connect(path)
        return ({name for name, in connection.execute("SELECT name FROM records")},
                connection.execute("PRAGMA integrity_check").fetchone()[0])
    except sqlite3.Error as error:
        return set(), str(error)


def run_workers(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "jobs.db", deployment.start_mount("b") / "jobs.db"
    start_process(create_database, path_a)()
    if WRITE_DELAY_MS:
        process = deployment.mount_processes["a"]
        subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=pwrite64,pwritev", "-e",
                          f"inject=pwrite64,pwritev:delay_enter={WRITE_DELAY_MS * 1000}", "-p", str(process.pid)])
    deadline = time.monotonic() + DURATION_S
    waiters = [start_process(run_transactions, path, deadline)
               for path in (path_a, path_a if "--control" in sys.argv else path_b)]
    results = [wait() for wait in waiters]
    committed_names = {name for names, _ in results for name in names}
    errors = sum((worker_errors for _, worker_errors in results), collections.Counter())
    stored_names, integrity = start_process(read_rows, path_a)()
    check_condition(committed_names <= stored_names,
                    f"{len(committed_names - stored_names)} of {len(committed_names)} committed rows are missing; "
                    f"errors: {dict(errors)}; integrity_check: {integrity[:100]}")


run_reproduction(run_workers)
