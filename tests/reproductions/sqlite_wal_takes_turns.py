"""Two mounts use one SQLite database in WAL mode at once, which loses commits (see sqlite_wal_loses_commits).

Steps: two processes on mount A commit rows, and one keeps its connection. On mount B, take SQLite's shared lock on
byte 128 of the -shm file, and of a file with another name. Then connect on B, while A overwrites and checkpoints the
rows, and closes.
Expected: only the lock of the -shm file is refused. B waits or fails until A has closed, and then sees all rows.
"""
import contextlib
import fcntl
import multiprocessing
import sqlite3
import time

from harness import capture_result, check_condition, run_reproduction, start_process


def open_database(mount):
    return contextlib.closing(sqlite3.connect(mount / "jobs.db", isolation_level=None, timeout=60))


def insert_row(mount):
    with open_database(mount) as connection:
        connection.execute("INSERT INTO jobs VALUES (1)")


def hold_connection(mount, is_connected, is_other_waiting, is_closing):
    with open_database(mount) as connection:
        connection.executescript("PRAGMA journal_mode=WAL; CREATE TABLE jobs (value); INSERT INTO jobs VALUES (1);"
                                 "PRAGMA wal_checkpoint(TRUNCATE)")
        is_connected.set()
        is_other_waiting.wait()
        time.sleep(1)
        connection.executescript("UPDATE jobs SET value = 2; PRAGMA wal_checkpoint(TRUNCATE)")
        is_closing.set()


def read_rows(mount, is_waiting, is_other_closing):
    with open_database(mount) as connection:
        is_waiting.set()
        while True:
            try:
                return connection.execute("SELECT value FROM jobs").fetchall(), is_other_closing.is_set()
            except sqlite3.OperationalError as error:
                print("the query failed:", error)


def lock_shared(path):
    with open(path, "a+b") as file:
        return capture_result(fcntl.lockf, file, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 128)


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    is_connected, is_waiting, is_closing = (multiprocessing.Event() for _ in range(3))
    wait_for_holder = start_process(hold_connection, mount_a, is_connected, is_waiting, is_closing)
    is_connected.wait()
    insert_row(mount_a)
    results = [lock_shared(mount_b / name) for name in ("jobs.db-shm", "other")]
    check_condition(results == ["EAGAIN", None], f"the locks of the index and of another file gave {results}")
    rows, is_after_close = start_process(read_rows, mount_b, is_waiting, is_closing)()
    check_condition(is_after_close and rows == [(2,), (2,)], f"B read {rows}; after A's last commit: {is_after_close}")
    wait_for_holder()


run_reproduction(run_steps)
