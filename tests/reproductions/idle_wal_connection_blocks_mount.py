"""After a mount has lost its file locks, one idle SQLite connection in WAL mode blocks all new ones on that mount.

Steps: a process on mount A opens a database in WAL mode, commits a row and stays idle. Pause A until its locks have
ended. A new process on A then inserts a row. Afterwards a process on mount B inserts one, and the idle process
runs a query.
Expected: both inserts succeed, and the idle process gets an I/O error, not a signal. --control omits the pause, and the
insert on B.
"""
import subprocess
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
IDLE_PROGRAM = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.executescript("PRAGMA journal_mode=WAL; CREATE TABLE jobs (value); INSERT INTO jobs VALUES (0)")
print(flush=True)
input()
try:
    connection.execute("SELECT * FROM jobs").fetchall()
except sqlite3.OperationalError as error:
    print("the idle connection's query failed:", error, file=sys.stderr)
"""


def insert_row(mount):
    result = subprocess.run(["sqlite3", mount / "jobs.db", "INSERT INTO jobs VALUES (1)"], text=True,
                            capture_output=True)
    check_condition(result.returncode == 0, f"a new connection on {mount.name} gave {result.stderr.strip() or 'ok'}")


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    idle_process = subprocess.Popen([sys.executable, "-c", IDLE_PROGRAM, mount_a / "jobs.db"],
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    idle_process.stdout.readline()
    if not IS_CONTROL:
        deployment.pause_mount_until_unlocked("a", "/jobs.db", "/jobs.db-shm")
    insert_row(mount_a)
    if not IS_CONTROL:
        insert_row(mount_b)
        insert_row(mount_a)
    idle_process.communicate(b"\n")
    check_condition(idle_process.returncode == 0, f"the idle process exited with {idle_process.returncode}")


run_reproduction(run_steps)
