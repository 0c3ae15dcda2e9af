"""With synchronous=OFF, SQLite commits although a write error has cut the database short, which corrupts it.

Steps: a connection with synchronous=OFF adds 100 rows to a table of 100, with journal_mode DELETE and then TRUNCATE.
Another process syncs the journal. The data directory's disk fails all writes of new blocks during the COMMIT. Then a
new connection checks the database.
Expected: it is intact, and has the new rows only if the COMMIT succeeded. --control omits the errors.
"""
import contextlib
import sqlite3
import subprocess
import sys

from failing_disk import FailingDisk
from harness import check_condition, run_reproduction

INSERT = ("WITH numbers(n) AS (SELECT 1 UNION SELECT n + 1 FROM numbers WHERE n < 100) "
          "INSERT INTO jobs SELECT randomblob(3000) FROM numbers")


def check_commit(path, disk):
    """The file name of path is the journal mode."""
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(f"PRAGMA journal_mode={path.name}; CREATE TABLE jobs (payload); {INSERT};"
                                 f"PRAGMA synchronous=OFF; BEGIN; {INSERT}")
        subprocess.run(["sync", f"{path}-journal"], check=True)
        if "--control" not in sys.argv:
            disk.start_errors()
        try:
            connection.commit()
            is_committed = True
        except sqlite3.DatabaseError:
            is_committed = False
    disk.stop_errors()
    output = subprocess.run(["sqlite3", path, "PRAGMA integrity_check(1); SELECT count(*) FROM jobs"], text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    check_condition(output == f"ok\n{200 if is_committed else 100}\n",
                    f"{path.name}: is_committed={is_committed}, and the check and the count gave {output!r}")


def run_steps(deployment):
    disk = FailingDisk(deployment)
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    for mode in ("DELETE", "TRUNCATE"):
        check_commit(mount_path / mode, disk)


run_reproduction(run_steps)
