"""After a lost lock, SQLite's COMMIT of a transaction on two databases succeeds, although one has been rolled back.

Steps: on mount A, one transaction inserts a row in each of two attached databases, with default settings. Just before
SQLite removes the super-journal, which is the commit, A is paused beyond the lock lease. A hook of SQLite's unlink
selects that time. Mount B reads the first database, which rolls it back. Then A resumes, and SQLite continues.
Expected: both databases have the row, or neither has it and COMMIT has failed. --control omits the pause and the read.
"""
import os
import signal
import sqlite3
import subprocess
import sys

from harness import check_condition, run_reproduction
from sqlite_hooks import install_hook


def run_sql(path, statement):
    return subprocess.run(["sqlite3", "-cmd", ".timeout 60000", path, statement], text=True, check=True,
                          stdout=subprocess.PIPE).stdout.strip()


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for name in ("first", "second"):
        run_sql(mount_a / name, "CREATE TABLE jobs (id)")

    # It starts now, because a later child would block while it closes its inherited descriptors on A.
    # Journals contain absolute paths, so it sees B at the path of A, as another node would.
    command = f"mount --bind {mount_b} {mount_a} && echo && exec sqlite3 -cmd '.timeout 60000' {mount_a}/first"
    reader = subprocess.Popen(["unshare", "--mount", "sh", "-c", command], text=True, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE)
    reader.stdout.readline()

    def pause_mount(path):
        # The rollback removes the super-journal too.
        if b"-mj" in os.path.basename(path) and "--control" not in sys.argv and reader.returncode is None:
            deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
            print("rows during the pause:", reader.communicate("SELECT count(*) FROM jobs;")[0].strip())
            deployment.mount_processes["a"].send_signal(signal.SIGCONT)

    install_hook("unlink", pause_mount)
    connection = sqlite3.connect(mount_a / "first")
    try:
        connection.executescript(f"ATTACH '{mount_a}/second' AS second; BEGIN; INSERT INTO main.jobs VALUES (1); "
                                 "INSERT INTO second.jobs VALUES (1); COMMIT")
        outcome = "succeeded"
    except sqlite3.Error as error:
        outcome = f"failed with {error}"
    connection.close()
    counts = [int(run_sql(mount_b / name, "SELECT count(*) FROM jobs")) for name in ("first", "second")]
    check_condition(counts == [1, 1] or (counts == [0, 0] and outcome != "succeeded"),
                    f"COMMIT {outcome}, and the databases have {counts} rows")


run_reproduction(run_steps)
