"""A single user holds file locks on root's private files, by locking them before they exist.

1. Root creates /private with mode 0700, and the file /private/first. Inode numbers are counters.
2. A session with a single-user certificate (uid 1000) calls set_lock with is_open = true on the number of
   /private/first and on the next 99 numbers, which no inode has yet.
3. Root creates /private/database with mode 0600, and tries flock and lockf on it for 3 s each.

Expected: root gets both locks, because uid 1000 may not search /private, and may not read or write the file.
With --control, step 2 has is_open = false.
"""
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction


def run_future_locks(deployment):
    program = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    user_config_path = deployment.root / "user.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                       "--name", "user", "--uid", 1000, "--gid", 1000, "--output", user_config_path)
    admin = deployment.open_client()
    admin.mkdir("/private", 0o700)
    first_inode = admin.create("/private/first", 0o600)
    is_open = "0" if "--control" in sys.argv else "1"
    locker = subprocess.Popen([program, user_config_path, str(first_inode), "100", is_open],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print("locks that uid 1000 got, of 200:", int(locker.stdout.readline()))
    inode = admin.create("/private/database", 0o600)
    if not first_inode < inode < first_inode + 100:
        print(f"inode {inode} is not among the 99 numbers after {first_inode}")

    def take_lock(method, path):
        with method(path):
            return "acquired"

    client = admin.with_timeout(3)
    for path in ("/private/first", "/private/database"):
        for method in (client.flock, client.lockf):
            result = capture_result(take_lock, method, path)
            check_condition(result == "acquired", f"root's {method.__name__} of {path}: {result}")
    print(deployment.run_cli("locks", "/private/database", check=False).stdout)


run_reproduction(run_future_locks)
