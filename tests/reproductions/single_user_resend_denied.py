"""With a single-user certificate, a resend gives `unknown` for good although the servers have the result.

1. A single user (uid 1000) creates files in /inbox/job with a timeout of 1 ms, until one create is `unknown` and has
applied.
2. The administrator closes the directory above it: chmod("/inbox", 0o700).
3. The user resends the create, seconds after the first attempt.

Expected: the resend returns the first result, the inode of the file. With --control, step 2 is left out.
"""
import sys
import time

from harness import MissedRaceError, capture_result, check_condition, fieldlock, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster()
    config_path = deployment.root / "user.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                       "--name", "alice",
                       "--uid", 1000, "--gid", 1000, "--output", config_path)
    with deployment.open_client() as admin, fieldlock.Client(str(config_path), uid=1000, gid=1000) as user:
        admin.mkdir("/inbox", 0o755)
        admin.mkdir("/inbox/job", 0o777)
        for index in range(5000):
            user.stat("/inbox/job")
            try:
                user.with_timeout(0.001 * (1 + index % 3)).create(f"/inbox/job/f{index}")
            except fieldlock.RetryError:
                pass
            except fieldlock.UnknownOutcomeError as error:
                time.sleep(0.3)
                inode = capture_result(lambda: admin.stat(f"/inbox/job/f{index}").st_ino)
                if inode != "ENOENT":
                    pending_error = error
                    break
        else:
            raise MissedRaceError("no create was both unknown and applied")
        if "--control" not in sys.argv:
            admin.chmod("/inbox", 0o700)
        results = []
        for _ in range(3):
            try:
                results.append(user.resend(pending_error))
            except OSError as error:
                results.append(f"{type(error).__name__}: {error}")
            time.sleep(0.5)
        admin.chmod("/inbox", 0o755)
        print("resend once /inbox is open:", capture_result(user.resend, pending_error))
        check_condition(results == [inode] * 3, f"the create made inode {inode}; 3 resends gave {set(results)}")


run_reproduction(run_scenario)
