"""A lost lock of an idle, unrelated SQLite database fails every later commit on attached databases in that process.

Steps: a process writes to cache.db with locking_mode=EXCLUSIVE, and leaves that connection idle. Its mount is paused
until the lock has ended. Afterwards the process opens main.db, attaches other.db, and commits to both, three times.
Expected: the commits succeed, because they have lost no lock, and no super-journal remains. --control omits the pause.
"""
import contextlib
import multiprocessing
import sqlite3
import sys

from harness import check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv


def commit_rows(directory):
    with contextlib.closing(sqlite3.connect(directory / "main.db", isolation_level=None)) as connection:
        try:
            connection.execute("ATTACH ? AS other", [str(directory / "other.db")])
            connection.executescript("BEGIN; INSERT INTO main.jobs VALUES (1);"
                                     "INSERT INTO other.jobs VALUES (1); COMMIT")
        except sqlite3.DatabaseError as error:
            return str(error)
    return "ok"


def run_application(directory, barrier):
    with contextlib.closing(sqlite3.connect(directory / "cache.db")) as idle_connection:
        idle_connection.executescript("PRAGMA locking_mode=EXCLUSIVE; CREATE TABLE entries (value)")
        barrier.wait()
        barrier.wait()
        return [commit_rows(directory) for _ in range(3)]


def run_steps(deployment):
    deployment.start_cluster()
    directory = deployment.start_mount("a")
    for name in ("main.db", "other.db"):
        with contextlib.closing(sqlite3.connect(directory / name)) as connection:
            connection.executescript("CREATE TABLE jobs (value)")
    barrier = multiprocessing.Barrier(2)
    wait_for_results = start_process(run_application, directory, barrier)
    barrier.wait()
    if not IS_CONTROL:
        deployment.pause_mount_until_unlocked("a", "/cache.db")
    barrier.wait()
    results = wait_for_results()
    check_condition(results == ["ok"] * 3, f"the commits returned {results}")
    super_journal_count = len(list(directory.glob("*-mj*")))
    check_condition(super_journal_count == 0, f"{super_journal_count} super-journals remain")


run_reproduction(run_steps)
