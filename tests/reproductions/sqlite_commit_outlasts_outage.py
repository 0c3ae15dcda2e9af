"""SQLite's removal or truncation of its journal must survive an outage that is longer than the lock lease.

The mount sends those calls only while its lease is confirmed, so it has to repeat them after the outage.

Steps: three processes commit, with journal_mode DELETE, with TRUNCATE, and on attached databases. Just before SQLite
removes or truncates the journal or super-journal, all servers are paused for 12 s.
Expected: all commits succeed, and a second mount reads their rows. --control omits the pause.
"""
import contextlib
import multiprocessing
import os
import signal
import sqlite3
import subprocess
import sys
import time

from harness import check_condition, run_reproduction, start_process
from sqlite_hooks import cache_lookups, install_hook

INSERT = "INSERT INTO jobs VALUES (1)"
TRANSACTIONS = {
    "delete": ("unlink", INSERT),
    "truncate": ("ftruncate", f"PRAGMA journal_mode=TRUNCATE; {INSERT}"),
    # In another directory, because the kernel locks that during an unlink.
    "attached/first": ("unlink",
                       f"ATTACH 'second' AS second; BEGIN; {INSERT}; INSERT INTO second.jobs VALUES (1); COMMIT"),
}


def run_transaction(path, call_name, statements, barrier):
    """Returns the error message, or None."""
    call_count = 0

    def wait_for_outage(file, *_):
        nonlocal call_count
        call_count += 1
        if call_count == 1:
            cache_lookups(file, barrier)
            barrier.wait()
            barrier.wait()

    install_hook(call_name, wait_for_outage)
    os.chdir(path.parent)
    with contextlib.closing(sqlite3.connect(path)) as connection:
        try:
            connection.executescript(statements)
        except sqlite3.DatabaseError as error:
            return str(error)
    return None


def signal_servers(deployment, signal_number):
    for process in deployment.server_processes.values():
        process.send_signal(signal_number)


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a", timeout_ms=300000), deployment.start_mount("b")
    (mount_a / "attached").mkdir()
    names = [*TRANSACTIONS, "attached/second"]
    for name in names:
        subprocess.run(["sqlite3", mount_a / name, "CREATE TABLE jobs (id)"], check=True)
    barrier = multiprocessing.Barrier(len(TRANSACTIONS) + 1)
    waiters = {name: start_process(run_transaction, mount_a / name, *transaction, barrier)
               for name, transaction in TRANSACTIONS.items()}
    barrier.wait()
    barrier.wait()
    if "--control" not in sys.argv:
        signal_servers(deployment, signal.SIGSTOP)
    barrier.wait()
    time.sleep(12)
    signal_servers(deployment, signal.SIGCONT)
    for name, wait in waiters.items():
        error_message = wait()
        check_condition(error_message is None, f"the error of the commit in {name} is {error_message}")
    for name in names:
        rows = sqlite3.connect(mount_b / name).execute("SELECT id FROM jobs").fetchall()
        check_condition(rows == [(1,)], f"{name} has the rows {rows}")


run_reproduction(run_steps)
