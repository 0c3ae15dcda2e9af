"""With a single-user certificate, a call by path fails with EACCES on a path that the user may always search.

1. /public has mode 777, /private has mode 700, and /public/job (mode 777) has the file "f" (mode 666).
2. The administrator moves /public/job to /private/job and back, in a loop.
3. For 10 s, a single user (uid 1000) calls stat, truncate, listdir and create on paths under /public/job.

Expected: each call succeeds or gives ENOENT, as on Linux. No component of these paths ever denies the user.
With --control, the same user has an admin certificate.
"""
import collections
import sys
import time

from harness import capture_result, check_condition, fieldlock, run_reproduction, start_process


def run_scenario(deployment):
    deployment.start_cluster()
    config_path = deployment.config_path
    if "--control" not in sys.argv:
        config_path = deployment.root / "user.toml"
        deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                           "--name", "alice",
                           "--uid", 1000, "--gid", 1000, "--output", config_path)
    with deployment.open_client() as admin:
        for path, mode in (("/public", 0o777), ("/private", 0o700), ("/public/job", 0o777)):
            admin.mkdir(path, mode)
        admin.create("/public/job/f", 0o666)
    deadline = time.monotonic() + 10

    def move_repeatedly():
        with deployment.open_client() as admin:
            while time.monotonic() < deadline:
                for source, destination in (("/public/job", "/private/job"), ("/private/job", "/public/job")):
                    admin.rename(source, destination)
                    time.sleep(0.01)

    def call_repeatedly(name):
        counts = collections.Counter()
        with fieldlock.Client(str(config_path), uid=1000, gid=1000) as user:
            calls = {"stat": lambda: user.stat("/public/job/f"), "truncate": lambda: user.truncate("/public/job/f", 1),
                     "listdir": lambda: user.listdir("/public/job"),
                     "create": lambda: user.create(f"/public/job/n{counts.total()}")}
            while time.monotonic() < deadline:
                result = capture_result(calls[name])
                counts[result if isinstance(result, str) else "ok"] += 1
                time.sleep(0.001)
        return counts

    wait_for_mover = start_process(move_repeatedly)
    waiters = {name: start_process(call_repeatedly, name) for name in ("stat", "truncate", "listdir", "create")}
    for name, wait_for_counts in waiters.items():
        counts = wait_for_counts()
        check_condition(set(counts) <= {"ok", "ENOENT"}, f"{name}: {dict(counts)}")
    wait_for_mover()


run_reproduction(run_scenario)
