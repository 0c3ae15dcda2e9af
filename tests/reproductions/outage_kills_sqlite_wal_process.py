"""An outage beyond the mount's timeout kills SQLite processes in WAL mode with SIGBUS.

Steps: on one mount with a timeout of 0.5 s, 8 processes insert and read rows in WAL mode, with default settings.
All servers are paused for 6 s, up to 8 times.
Expected: the processes get results or errors, not a signal. --control has a timeout of 30 s, and 3 pauses.
"""
import signal
import subprocess
import sys
import time

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
PROGRAM = """
import contextlib, random, sqlite3, sys, time
while True:
    with contextlib.suppress(sqlite3.Error), contextlib.closing(sqlite3.connect(sys.argv[1])) as connection:
        while True:
            with connection:
                connection.execute("INSERT INTO jobs VALUES (1)")
                time.sleep(random.random() / 50)
            connection.execute("SELECT count(*) FROM jobs").fetchall()
            time.sleep(random.random() / 5)
"""


def signal_servers(deployment, signal_number):
    for process in deployment.server_processes.values():
        process.send_signal(signal_number)


def run_steps(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a", timeout_ms=30000 if IS_CONTROL else 500) / "jobs.db"
    subprocess.run(["sqlite3", path, "PRAGMA journal_mode=WAL; CREATE TABLE jobs (value)"], check=True)
    processes = [subprocess.Popen([sys.executable, "-c", PROGRAM, path]) for _ in range(8)]
    for pause_count in range(1, 4 if IS_CONTROL else 9):
        time.sleep(3)
        signal_servers(deployment, signal.SIGSTOP)
        time.sleep(6)
        signal_servers(deployment, signal.SIGCONT)
        deployment.wait_for_cluster()
        if exit_codes := [process.returncode for process in processes if process.poll() is not None]:
            break
    check_condition(not exit_codes, f"after {pause_count} pauses, the processes' exit codes are {exit_codes}")


run_reproduction(run_steps)
