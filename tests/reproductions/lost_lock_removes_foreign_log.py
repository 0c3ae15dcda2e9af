"""SQLite connections that have lost their locks remove the rollback journal and the log of the next holder.

Steps: a process on mount A has an open update in one database with journal_mode=DELETE, and a checkpointed log in
another with locking_mode=EXCLUSIVE. Pause A until connections on mount B have an open update in the first, and a commit
in the second. The process on A closes both.
Expected: the journal and the log still exist, and the commits on B succeed. --control closes before B starts.
"""
import signal
import sqlite3
import subprocess
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
OLD_PROGRAM = """
import sqlite3, sys
journal_connection, log_connection = (sqlite3.connect(path) for path in sys.argv[1:])
journal_connection.executescript("CREATE TABLE jobs (id); BEGIN; INSERT INTO jobs VALUES (1)")
log_connection.executescript("PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL; CREATE TABLE jobs (id);"
                             "PRAGMA wal_checkpoint(TRUNCATE)")
print(flush=True)
input()
journal_connection.close()
log_connection.close()
"""


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    old_process = subprocess.Popen([sys.executable, "-c", OLD_PROGRAM, mount_a / "1.db", mount_a / "2.db"],
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    old_process.stdout.readline()
    if IS_CONTROL:
        old_process.communicate(b"\n")
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    connections = [sqlite3.connect(mount_b / name, timeout=120) for name in ("1.db", "2.db")]
    for connection in connections:
        connection.execute("INSERT INTO jobs VALUES (2)")
    connections[1].commit()
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    if not IS_CONTROL:
        old_process.communicate(b"\n")
    removed_names = [name for name in ("1.db-journal", "2.db-wal") if not (mount_b / name).exists()]
    check_condition(not removed_names, f"the files that the first process removed are {removed_names}")
    if removed_names:
        return
    for connection in connections:
        connection.commit()
        rows = connection.execute("SELECT id FROM jobs").fetchall()
        check_condition(rows == [(2,)], f"after the commit on B, the rows are {rows}")


run_reproduction(run_steps)
