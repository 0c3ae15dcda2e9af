"""The commit of a cut-off mount arrives after its lock has ended, and removes or truncates the next holder's journal.

Steps: on mount A, two processes commit in a database each, with journal_mode DELETE and TRUNCATE. Just before SQLite
removes or truncates the journal, nftables starts to drop A's packets. After the lock lease, connections on mount B roll
those transactions back, and update all rows with a cache of 10 pages. Then A's link is repaired, and B rolls back.
Expected: B's journals keep their sizes, the commits on A fail, and all rows have the value 0. --control cuts nothing.
"""
import contextlib
import multiprocessing
import os
import sqlite3
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction, start_process
from sqlite_hooks import cache_lookups, install_hook

IS_CONTROL = "--control" in sys.argv
CALL_NAMES = {"DELETE": "unlink", "TRUNCATE": "ftruncate"}  # By journal mode.
MOUNT_GID = 4242
# The mark also matches the packets of sockets that the mount has closed.
RULES = f"""table ip fault {{
    chain marking {{ type filter hook output priority 0; meta skgid {MOUNT_GID} ct mark set 1; }}
    chain output {{ type filter hook output priority 1; }}
}}"""


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def commit_update(path, barrier):
    """Returns whether the commit succeeded. The file name of path is the journal mode."""
    call_count = 0

    def wait_for_cut(*_):
        nonlocal call_count
        call_count += 1
        if call_count == 1:
            cache_lookups(f"{path}-journal", barrier)
            barrier.wait()
            barrier.wait()

    install_hook(CALL_NAMES[path.name], wait_for_cut)
    with contextlib.closing(sqlite3.connect(path)) as connection:
        try:
            connection.executescript(f"PRAGMA journal_mode={path.name}; UPDATE jobs SET value = 1 WHERE rowid = 1")
        except sqlite3.DatabaseError:
            return False
    return True


def get_journal_sizes(directory):
    return [capture_result(os.path.getsize, directory / f"{mode}-journal") for mode in CALL_NAMES]


def run_steps(deployment):
    run_nft(RULES)
    deployment.start_cluster()
    mount_b = deployment.start_mount("b")
    os.setgid(MOUNT_GID)
    mount_a = deployment.start_mount("a", timeout_ms=300000)
    os.setgid(0)
    connections = [sqlite3.connect(mount_b / mode, timeout=120) for mode in CALL_NAMES]
    for mode, connection in zip(CALL_NAMES, connections):
        subprocess.run(["sqlite3", mount_b / mode, "CREATE TABLE jobs (value, payload);"
                        "INSERT INTO jobs SELECT 0, randomblob(3000) FROM generate_series(1, 50)"], check=True)
        connection.executescript(f"PRAGMA journal_mode={mode}; PRAGMA cache_size=10")
    barrier = multiprocessing.Barrier(len(CALL_NAMES) + 1)
    waiters = [start_process(commit_update, mount_a / mode, barrier) for mode in CALL_NAMES]
    barrier.wait()
    barrier.wait()
    if not IS_CONTROL:
        run_nft("add rule ip fault output ct mark 1 drop")
    barrier.wait()
    for connection in connections:
        connection.executescript("BEGIN; UPDATE jobs SET value = 2")
    expected_sizes = get_journal_sizes(mount_b)
    run_nft("flush chain ip fault output")
    outcomes = [wait() for wait in waiters]
    check_condition(outcomes == [IS_CONTROL] * len(outcomes), f"whether the commits on A succeeded: {outcomes}")
    sizes = get_journal_sizes(mount_b)
    check_condition(sizes == expected_sizes, f"B's journals had the sizes {expected_sizes}, and then {sizes}")
    for mode, connection in zip(CALL_NAMES, connections):
        connection.close()
        rows = sqlite3.connect(mount_b / mode).execute("SELECT value, count(*) FROM jobs GROUP BY value").fetchall()
        expected_rows = [(0, 49), (1, 1)] if IS_CONTROL else [(0, 50)]
        check_condition(rows == expected_rows, f"{mode}: (value, row count) are {rows} after the rollback")


run_reproduction(run_steps)
