"""A single user's handle keeps working in one session after an ancestor is closed to that user.

1. Create /top (0755), /top/inner and /top/inner/file with an xattr. Issue a single-user certificate for uid 1000.
2. A session with that certificate reads the file by its handle, and by its name relative to the handle of /top/inner.
3. Root calls chmod 0700 on /top. After 5 s (over three leases), repeat the calls of step 2.

Expected: each call gives EACCES, as it does in a new session ("a handle stops working when an ancestor is closed").
With --control, step 2 makes no reads.
"""
import os
import sys
import time

from harness import capture_result, check_condition, fieldlock, run_reproduction


def run_closed_ancestor(deployment):
    deployment.start_cluster()
    user_config_path = deployment.root / "user.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                       "--name", "user", "--uid", 1000, "--gid", 1000, "--output", user_config_path)
    admin = deployment.open_client()
    admin.mkdir("/top")
    directory = admin.mkdir("/top/inner")
    inode = admin.create("/top/inner/file")
    admin.setxattr(inode, "user.key", b"value")

    def read_by_handle(client):
        return {"stat": capture_result(lambda: client.stat(inode).st_nlink),
                "lookup": capture_result(lambda: client.stat((directory, "file")).st_nlink),
                "getxattr": capture_result(client.getxattr, inode, "user.key"),
                "access": capture_result(client.access, inode, os.R_OK)}

    old_session = fieldlock.Client(str(user_config_path))
    time.sleep(2)
    for _ in range(0 if "--control" in sys.argv else 10):
        read_by_handle(old_session)
    admin.chmod("/top", 0o700)
    time.sleep(5)
    expected = read_by_handle(fieldlock.Client(str(user_config_path)))
    if expected["stat"] != "EACCES":
        raise RuntimeError(f"a new session returned {expected}")
    actual = read_by_handle(old_session)
    check_condition(actual == expected, f"the old session returned {actual}; a new session returned {expected}")


run_reproduction(run_closed_ancestor)
