"""A failed writeback of SQLite's -shm file damages a later, successful commit in WAL mode.

Steps: the data directory is a tmpfs, and a database has 3,000 rows of value 0. A process updates all rows to 1 in a
transaction that exceeds SQLite's cache. The tmpfs is then full for one writeback of the index. The zeros at the end of
its content file are a hole, so that overwriting them needs space, as on a copy-on-write file system.
Expected: the commit succeeds, and a new connection reads 3,000 rows of value 1.

In a second case, a write call to the last page of the index then makes the mount give up the stores of that page.
Expected: the commit fails, or applies wholly, and the close keeps the log. --control does not fill the tmpfs.
"""
import contextlib
import os
import sqlite3
import subprocess
import sys

from harness import MissedRaceError, capture_result, check_condition, get_inode, run_reproduction

IS_CONTROL = "--control" in sys.argv
QUERY = "SELECT value, count(*) FROM jobs GROUP BY value"


def run_sql(path, statement):
    return subprocess.run(["sqlite3", path, statement], text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT).stdout.split()


def write_back_on_full_disk(deployment, index_path):
    """Only other processes open index_path, because a close would end the POSIX locks of this one."""
    content_path, = deployment.data_directory.glob(f"*/{get_inode(index_path.stat())}")
    # A child process would write the index back when it closes its descriptors.
    content = content_path.read_bytes()
    os.truncate(content_path, len(content.rstrip(b"\0")))
    os.truncate(content_path, len(content))
    filler_path = deployment.root / "disk/filler"
    with open(filler_path, "wb", buffering=0) as filler:
        while not IS_CONTROL and capture_result(filler.write, bytes(1 << 20)) != "ENOSPC":
            pass
    subprocess.run(["sync", index_path], stderr=subprocess.DEVNULL)
    if any(content_path.read_bytes()[-4096:]) and not IS_CONTROL:
        raise MissedRaceError("the index was written back before the tmpfs was full")
    filler_path.unlink()


def rewrite_last_byte(index_path):
    offset = index_path.stat().st_size - 1
    subprocess.run(["dd", f"if={index_path}", f"of={index_path}", "bs=1", "count=1", "conv=notrunc",
                    f"skip={offset}", f"seek={offset}"], stderr=subprocess.DEVNULL)


def run_transaction(deployment, path, should_lose_stores):
    """Returns whether the commit succeeded, and the rows that a new connection reads."""
    run_sql(path, "PRAGMA journal_mode=WAL; CREATE TABLE jobs (value, payload);"
                  "INSERT INTO jobs SELECT 0, randomblob(3000) FROM generate_series(1, 3000)")
    index_path = path.with_name(path.name + "-shm")
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript("PRAGMA wal_autocheckpoint=0; BEGIN IMMEDIATE; UPDATE jobs SET value = 1")
        write_back_on_full_disk(deployment, index_path)
        if should_lose_stores:
            rewrite_last_byte(index_path)
        try:
            connection.execute("COMMIT")
            is_committed = True
        except sqlite3.Error:
            is_committed = False
    if should_lose_stores and not IS_CONTROL:
        check_condition(path.with_name(path.name + "-wal").exists(), "a close after lost stores must keep the log")
    return is_committed, run_sql(path, QUERY)


def run_steps(deployment):
    disk_path = deployment.root / "disk"
    disk_path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", disk_path], check=True)
    deployment.data_directory = disk_path / "contents"
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    result = run_transaction(deployment, mount_path / "kept.db", should_lose_stores=False)
    check_condition(result == (True, ["1|3000"]), f"after a failed writeback, commit and value|count gave {result}")
    result = run_transaction(deployment, mount_path / "lost.db", should_lose_stores=True)
    check_condition(result in [(True, ["1|3000"]), (False, ["0|3000"])],
                    f"after lost stores, commit and value|count gave {result}")


run_reproduction(run_steps)
