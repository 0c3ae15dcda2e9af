"""With a single-user certificate, Python's flock(path) gives EACCES on a path that the user may always lock.

1. An admin holds the flock of /job.lock (mode 666), and a single user waits for it.
2. The admin moves the file into /archive (mode 700), creates a new /job.lock (mode 666), and unlocks.

Expected: the user gets a lock: on the moved file as on Linux, or on the new one, because "a call by path is resolved
again if its inode has moved out of reach". With --control, /archive has mode 755.
"""
import json
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import capture_result, check_condition, fieldlock, run_reproduction, wait_until


def run_scenario(deployment):
    deployment.start_cluster()
    config_path = deployment.root / "user.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                       "--name", "user", "--uid", 1000, "--gid", 1000, "--output", config_path)
    admin, user = deployment.open_client(), fieldlock.Client(str(config_path), uid=1000, gid=1000)
    admin.mkdir("/archive", 0o755 if "--control" in sys.argv else 0o700)
    admin.create("/job.lock", 0o666)

    def acquire_lock():
        with user.flock("/job.lock"):
            return "the lock"

    def count_waiters():
        return json.loads(deployment.run_cli("locks", "--json", "/job.lock").stdout)["file_locks"]["waiter_count"]

    with ThreadPoolExecutor() as executor:
        with admin.flock("/job.lock"):
            waiter = executor.submit(capture_result, acquire_lock)
            assert wait_until(count_waiters, 20)
            admin.rename("/job.lock", "/archive/job.lock")
            admin.create("/job.lock", 0o666)
        check_condition(waiter.result() == "the lock", f"the waiter got {waiter.result()}")


run_reproduction(run_scenario)
