"""After a write error of the data directory's disk, a checkpoint copies zeros from SQLite's log over synced rows.

Steps: put the data directory on ext4 on a loop device whose sparse image is on a tmpfs. A database in WAL mode has
100 synced rows. While the tmpfs is full for 3 s, a connection with synchronous=NORMAL updates them. Afterwards another
process commits to another table, and checkpoints. Do the same directly on the ext4 file system.
Expected: the database is intact, with or without the update. --control does not fill the tmpfs.
"""
import sqlite3
import subprocess
import sys
import time

from harness import MissedRaceError, capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def run_sql(path, statement):
    return subprocess.run(["sqlite3", path, statement], text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT).stdout.strip()


def run_transactions(path, disk, filler_path):
    run_sql(path, "PRAGMA journal_mode=WAL; CREATE TABLE other (value); CREATE TABLE jobs (value, payload);"
                  "INSERT INTO jobs SELECT 0, randomblob(3000) FROM generate_series(1, 100)")
    connection = sqlite3.connect(path, isolation_level=None)
    connection.executescript("INSERT INTO other VALUES (0); PRAGMA synchronous=NORMAL")
    subprocess.run(["sync", "-f", disk], stderr=subprocess.DEVNULL)  # It reports the errors of an earlier case.
    run_command("fstrim", disk)
    if not IS_CONTROL:
        assert capture_result(filler_path.write_bytes, bytes(128 << 20)) == "ENOSPC"
    try:
        connection.execute("UPDATE jobs SET value = 1")
    except sqlite3.OperationalError as error:
        raise MissedRaceError(f"a sync failed before the update had ended: {error}") from error
    time.sleep(3)  # The mount syncs and publishes the log within 1 s.
    filler_path.unlink(missing_ok=True)
    for _ in range(2):  # The first attempt can get the disk's earlier error.
        print("the commit gave", run_sql(path, "INSERT INTO other VALUES (1)") or "ok")
        print("the checkpoint gave", run_sql(path, "PRAGMA wal_checkpoint(TRUNCATE)"))
    connection.close()
    return run_sql(path, "SELECT count(value) FROM jobs")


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
        result = run_transactions(directory / "jobs.db", disk, backing / "filler")
        check_condition(result == "100", f"on {directory.name}, the count of rows is {result!r}")


run_reproduction(run_steps)
