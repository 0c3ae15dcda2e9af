"""A mount that has lost its locks still writes to an SQLite log, and destroys another mount's commits.

Steps: a process on mount A begins a transaction in WAL mode and inserts a row. Mount A is paused beyond the lock
lease. A process on mount B then opens the database, and commits 20 rows with synchronous=FULL. Mount A resumes,
and its process commits. Then both processes exit without closing the database.
Expected: the database is intact, and has every row whose commit succeeded. The commit on A may fail, also by
SIGBUS.
--control rolls the transaction on A back instead.
"""
import multiprocessing
import os
import signal
import sqlite3
import sys

from harness import check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
ROW_COUNT = 20


def run_statements(connection, *statements):
    """Returns the rows of the last statement, or the text of the first error."""
    try:
        return [connection.execute(statement).fetchall() for statement in statements][-1]
    except sqlite3.Error as error:
        return str(error)


def serve_statements(path, pipe):
    connection = sqlite3.connect(path, isolation_level=None)
    while statements := pipe.recv():
        pipe.send(run_statements(connection, *statements))
    os._exit(0)  # Without the checkpoint of a close.


def start_connection(path):
    """Returns a function that runs statements in another process. Without arguments, it ends that process."""
    pipe, child_pipe = multiprocessing.Pipe()
    process = multiprocessing.get_context("fork").Process(target=serve_statements, args=(path, child_pipe))
    process.start()
    child_pipe.close()

    def send_statements(*statements):
        try:
            pipe.send(statements)
            return pipe.recv() if statements else process.join()
        except (EOFError, BrokenPipeError):
            process.join()
            assert process.exitcode == -signal.SIGBUS
            return "SIGBUS"

    return send_statements


def check_commits(deployment):
    deployment.start_cluster()
    path_a, path_b = (deployment.start_mount(name) / "database" for name in "ab")
    run_on_a, run_on_b = start_connection(path_a), start_connection(path_b)
    assert run_on_a("pragma journal_mode=wal", "create table records(name)", "begin immediate",
                    "insert into records values('a')") == []
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    assert wait_until(lambda: run_on_b("pragma synchronous=full", "begin immediate", "rollback") == [], 120)
    expected = {f"b{index}" for index in range(ROW_COUNT)}
    for name in sorted(expected):
        assert run_on_b(f"insert into records values('{name}')") == []
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    result = run_on_a("rollback" if IS_CONTROL else "commit")
    print("end of the transaction on A:", result or "success")
    if result == [] and not IS_CONTROL:
        expected.add("a")
    run_on_a()
    run_on_b()
    connection = sqlite3.connect(path_b)
    integrity = run_statements(connection, "pragma integrity_check")
    check_condition(integrity == [("ok",)], f"integrity_check returned {integrity}")
    rows = run_statements(connection, "select name from records")
    missing = expected - {row[0] for row in rows}
    check_condition(not missing, f"{len(missing)} of {len(expected)} committed rows are missing: {sorted(missing)}")


run_reproduction(check_commits)
