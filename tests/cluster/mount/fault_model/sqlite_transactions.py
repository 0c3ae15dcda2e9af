"""Runs SQLite transactions from four mounts while a mount and then each server is killed, and checks the database.

Usage: sqlite_transactions.py FIELDLOCK_EXECUTABLE WORK_DIRECTORY BASE_PORT
"""
import contextlib
import json
import multiprocessing
import os
import pathlib
import signal
import sqlite3
import subprocess
import sys
import time

from deployment import SERVER_COUNT, Deployment

MOUNT_COUNT = 4
TIMEOUT_S = 120


def open_database(mount_point):
    return contextlib.closing(sqlite3.connect(mount_point / "jobs.db", timeout=TIMEOUT_S, isolation_level=None))


def insert_job(connection, worker, sequence):
    """Starts a transaction that reads and increments the counter, so an overlap would repeat a number."""
    connection.execute("begin immediate")
    number = connection.execute("select value from counter").fetchone()[0] + 1
    connection.execute("update counter set value = ?", (number,))
    connection.execute("insert into jobs values (?, ?, ?, randomblob(3000))", (number, worker, sequence))


def run_worker(mount_point, worker, commit_counts, stop_event):
    with open_database(mount_point) as connection:
        while not stop_event.is_set():
            insert_job(connection, worker, commit_counts[worker])
            connection.execute("commit")
            commit_counts[worker] += 1
            # SQLite polls for its locks, so a worker that never paused would starve the others.
            time.sleep(0.1)


def run_interrupted_transaction(mount_point, spilled_event):
    """Leaves uncommitted pages in the database file, which the next holder must roll back from the journal."""
    with open_database(mount_point) as connection:
        connection.execute("pragma cache_size = 1")
        insert_job(connection, -1, 0)
        connection.execute("update jobs set worker = -1, payload = randomblob(20000)")
        spilled_event.set()
        signal.pause()


def find_authority(deployment):
    config_path = deployment.cluster_directory / "client.toml"
    output = subprocess.check_output([deployment.executable, "locate", "--config", config_path, "--json", "/jobs.db"])
    return json.loads(output)["server"]


def run_faults(deployment, commit_counts):
    stop_events = [multiprocessing.Event() for _ in range(MOUNT_COUNT)]
    workers = {}

    def start_worker(index):
        stop_events[index].clear()
        arguments = (deployment.mount_points[index], index, commit_counts, stop_events[index])
        workers[index] = multiprocessing.Process(target=run_worker, args=arguments, daemon=True)
        workers[index].start()

    def stop_worker(index):
        stop_events[index].set()
        worker = workers.pop(index)
        worker.join(TIMEOUT_S)
        assert worker.exitcode == 0, f"worker {index} has exit code {worker.exitcode}"

    def wait_for_commits():
        initial_counts = list(commit_counts)
        deadline = time.monotonic() + TIMEOUT_S
        while any(commit_counts[index] < initial_counts[index] + 2 for index in workers):
            assert time.monotonic() < deadline, f"the commit counts went from {initial_counts} to {commit_counts[:]}"
            assert all(worker.is_alive() for worker in workers.values()), "a worker has failed"
            time.sleep(0.01)

    for index in range(MOUNT_COUNT):
        start_worker(index)
    wait_for_commits()
    stop_worker(0)
    spilled_event = multiprocessing.Event()
    holder = multiprocessing.Process(
        target=run_interrupted_transaction, args=(deployment.mount_points[0], spilled_event), daemon=True)
    holder.start()
    assert spilled_event.wait(TIMEOUT_S), "the interrupted transaction did not start"
    deployment.stop_mount(0, signal.SIGKILL)
    holder.kill()
    deployment.start_mount(0)
    start_worker(0)
    authority = find_authority(deployment)
    for offset in range(SERVER_COUNT):
        os.kill(deployment.read_server_pid((authority + offset) % SERVER_COUNT), signal.SIGKILL)
        wait_for_commits()
        deployment.run_cluster_command("start")
    for index in range(MOUNT_COUNT):
        stop_worker(index)


def check_database(mount_point, commit_counts):
    with open_database(mount_point) as connection:
        assert connection.execute("pragma journal_mode").fetchall() == [("delete",)]
        assert connection.execute("pragma integrity_check").fetchall() == [("ok",)]
        jobs = connection.execute("select worker, sequence from jobs order by 1, 2").fetchall()
        expected_jobs = [(worker, sequence) for worker, count in enumerate(commit_counts) for sequence in range(count)]
        assert jobs == expected_jobs, f"the jobs differ from the commits by {set(jobs) ^ set(expected_jobs)}"
        assert connection.execute("select value from counter").fetchall() == [(len(jobs),)]


def main():
    executable, directory, base_port = sys.argv[1], pathlib.Path(sys.argv[2]), sys.argv[3]
    deployment = Deployment(executable, directory, MOUNT_COUNT)
    commit_counts = multiprocessing.Array("i", MOUNT_COUNT)
    try:
        deployment.start(base_port, lease_ms=1500)
        with open_database(deployment.mount_points[0]) as connection:
            connection.executescript("""
                create table counter as select 0 as value;
                create table jobs (number unique, worker, sequence, payload);""")
        run_faults(deployment, commit_counts)
        for mount_point in deployment.mount_points:
            check_database(mount_point, commit_counts)
    finally:
        exit_codes = deployment.stop()
    assert not any(exit_codes), f"the mounts have exit codes {exit_codes}"
    print(f"commits of each mount: {commit_counts[:]}")


if __name__ == "__main__":
    main()
