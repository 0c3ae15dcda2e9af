"""After a write error of the data directory's disk, a successful SQLite rollback undoes nothing.

Steps: put the data directory on ext4 on a loop device whose sparse image is on a tmpfs, and fill the tmpfs. With
default settings, a connection updates 100 rows from 0 to 1, and rolls back 3 s later. With free space again, it updates
another column of all rows, and commits. Do the same directly on the ext4 file system.
Expected: all rows have the value 0. --control does not fill the tmpfs.
"""
import sqlite3
import subprocess
import sys
import time

from harness import MissedRaceError, capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def run_transactions(path, disk, filler_path):
    connection = sqlite3.connect(path)
    connection.execute("CREATE TABLE jobs (value, state, payload)")
    connection.executemany("INSERT INTO jobs VALUES (0, 0, randomblob(3000))", [()] * 100)
    connection.commit()
    subprocess.run(["sync", "-f", disk], stderr=subprocess.DEVNULL)  # It reports the errors of an earlier case.
    run_command("fstrim", disk)
    if not IS_CONTROL:
        assert capture_result(filler_path.write_bytes, bytes(128 << 20)) == "ENOSPC"
    try:
        connection.execute("UPDATE jobs SET value = 1")
    except sqlite3.OperationalError as error:
        raise MissedRaceError(f"a sync failed before the update had ended: {error}") from error
    time.sleep(3)  # The mount syncs and publishes the journal within 1 s.
    filler_path.unlink(missing_ok=True)
    try:
        connection.rollback()
        connection.execute("UPDATE jobs SET state = 1")
        connection.commit()
    except sqlite3.DatabaseError as error:
        print("the connection failed:", error)
    connection.close()
    return sqlite3.connect(path).execute("SELECT value, count(*) FROM jobs GROUP BY value").fetchall()


def run_steps(deployment):
    backing, disk = deployment.root / "backing", deployment.root / "disk"
    backing.mkdir()
    disk.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", backing)
    image = backing / "image"
    run_command("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image, "64M")
    # The metadata and the journal get their space in the tmpfs now, so that only data blocks can fail.
    run_command("fallocate", "-l", "64M", image)
    run_command("mount", "-o", "loop", image, disk)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster()
    for directory in (deployment.start_mount("a"), disk):
        rows = run_transactions(directory / "jobs.db", disk, backing / "filler")
        check_condition(rows == [(0, 100)], f"on {directory.name}, (value, row count) are {rows} after the rollback")


run_reproduction(run_steps)
