"""After a write error of the data directory's disk, an idle SQLite connection keeps its database locked.

Steps: put the data directory on ext4 on a loop device whose sparse image is on a tmpfs, and fill the tmpfs. With
journal_mode=PERSIST, a commit that extends the database fails. The connection rolls back, and stays idle. With free
space again, another process reads the database. Do the same directly on the ext4 file system.
Expected: the read succeeds. --control does not fill the tmpfs.
"""
import sqlite3
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def run_sql(path, statement):
    return subprocess.run(["sqlite3", path, statement], text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT).stdout.strip()


def run_transactions(path, disk, filler_path):
    connection = sqlite3.connect(path)
    # The journal then has its blocks, so that only the database's writes fail.
    connection.executescript("PRAGMA journal_mode=PERSIST; CREATE TABLE jobs (payload); INSERT INTO jobs VALUES (0)")
    subprocess.run(["sync", "-f", disk], stderr=subprocess.DEVNULL)  # It reports the errors of an earlier case.
    run_command("fstrim", disk)
    if not IS_CONTROL:
        assert capture_result(filler_path.write_bytes, bytes(128 << 20)) == "ENOSPC"
    try:
        connection.execute("INSERT INTO jobs VALUES (randomblob(1000000))")
        connection.commit()
    except sqlite3.OperationalError as error:
        print("the commit failed:", error)
    filler_path.unlink(missing_ok=True)
    connection.rollback()
    return run_sql(path, "PRAGMA busy_timeout=15000; PRAGMA integrity_check").removeprefix("15000\n")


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
        check_condition(result.endswith("ok"), f"on {directory.name}, another process got {result!r}")


run_reproduction(run_steps)
