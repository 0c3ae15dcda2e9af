"""An SQLite connection with locking_mode=EXCLUSIVE in WAL mode keeps committing after it has lost its lock.

Steps: a connection on mount A sets locking_mode=EXCLUSIVE before its first access, so it has no -shm file. It commits
row 1. Pause A until a process on mount B has committed row 2. The connection commits row 3, and closes.
Expected: every successful commit is in the database. --control omits the pause and row 2.
"""
import signal
import sqlite3
import subprocess
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def run_steps(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "jobs.db", deployment.start_mount("b") / "jobs.db"
    # A child of this process would close its descriptors, and so wait for the paused mount.
    shell = subprocess.Popen(["sh"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    connection = sqlite3.connect(path_a, isolation_level=None)
    connection.executescript("PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL;"
                             "CREATE TABLE jobs (id); INSERT INTO jobs VALUES (1)")
    expected_ids = [1]
    if not IS_CONTROL:
        deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
        shell.communicate(f"until sqlite3 {path_b} 'INSERT INTO jobs VALUES (2)'; do sleep 0.2; done")
        deployment.mount_processes["a"].send_signal(signal.SIGCONT)
        expected_ids.append(2)
    try:
        connection.execute("INSERT INTO jobs VALUES (3)")
        expected_ids.append(3)
    except sqlite3.DatabaseError as error:
        print("the commit of row 3 failed:", error)
    connection.close()
    ids = [row_id for row_id, in sqlite3.connect(path_b).execute("SELECT id FROM jobs")]
    check_condition(ids == expected_ids, f"rows {expected_ids} were committed, and the database has {ids}")


run_reproduction(run_steps)
