"""With synchronous=OFF, a write error cuts SQLite's journal short after the database has changed.

Steps: the data directory's disk fails all writes of new blocks. A connection with synchronous=OFF and a cache of 10
pages updates 100 rows from 0 to 1, and closes 3 s later without a commit. The errors end, and a new connection reads.
Expected: all rows have the value 0. --control omits the errors.
"""
import sqlite3
import subprocess
import sys
import time

from failing_disk import FailingDisk
from harness import MissedRaceError, check_condition, run_reproduction


def run_steps(deployment):
    disk = FailingDisk(deployment)
    deployment.start_cluster()
    path = deployment.start_mount("a") / "jobs.db"
    subprocess.run(["sqlite3", path, "CREATE TABLE jobs (value, payload);"
                    "INSERT INTO jobs SELECT 0, randomblob(3000) FROM generate_series(1, 100)"], check=True)
    if "--control" not in sys.argv:
        disk.start_errors()
    connection = sqlite3.connect(path)
    try:
        connection.executescript("PRAGMA synchronous=OFF; PRAGMA cache_size=10; BEGIN; UPDATE jobs SET value = 1")
    except sqlite3.DatabaseError as error:
        raise MissedRaceError(f"a sync failed before the update had ended: {error}") from error
    time.sleep(3)  # The mount syncs and publishes the journal within 1 s.
    disk.stop_errors()
    connection.close()
    output = subprocess.run(["sqlite3", path, "SELECT value, count(*) FROM jobs GROUP BY value"], text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout.split()
    check_condition(output == ["0|100"], f"value|count are {output} after the rollback")


run_reproduction(run_steps)
