"""On a single user's mount, closing an ancestor discards the writes of an open descriptor.

Steps: on a mount with a single user's certificate, open a file and write. An admin closes its directory with chmod 700.
Call fsync and close.
Expected: both succeed, and the write is published. With --control, the directory stays open.
"""
import os
import sys

from harness import capture_result, check_condition, run_reproduction


def run_steps(deployment):
    deployment.start_cluster()
    admin_mount = deployment.start_mount("admin")
    config_path = deployment.root / "user.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                       "--name", "user", "--output", config_path, "--uid", 1000, "--gid", 1000)
    os.environ["FIELDLOCK_CONFIG"] = str(config_path)
    mount = deployment.start_mount("user")
    (admin_mount / "top").mkdir()
    os.chmod(admin_mount / "top", 0o777)
    descriptor = os.open(mount / "top/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"first")
    if "--control" not in sys.argv:
        os.chmod(admin_mount / "top", 0o700)
    results = [capture_result(os.fsync, descriptor), capture_result(os.close, descriptor)]
    with deployment.open_client() as admin:
        size = admin.stat("/top/file").st_size
    check_condition(results == [None, None] and size == 5, f"fsync and close gave {results}; the size is {size}")


run_reproduction(run_steps)
