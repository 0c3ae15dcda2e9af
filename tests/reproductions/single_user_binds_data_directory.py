"""A user's mount binds a new cluster to that user's directory, and locks out the operator.

Steps: start a new cluster whose root directory only root may write. Issue a single-user certificate for uid 1000. Mount
with it on a data directory of its own, and unmount. Then mount with the admin's certificate on the intended directory.
Expected: the admin's mount starts; the user's mount may be refused. With --control, the user does not mount.
"""
import os
import sys

from harness import MountRefusedError, capture_result, check_condition, run_reproduction


def mount_before_operator(deployment):
    deployment.start_cluster()
    user_config_path = deployment.root / "user.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                       "--name", "user", "--uid", 1000, "--gid", 1000, "--output", user_config_path)
    if "--control" not in sys.argv:
        os.environ["FIELDLOCK_CONFIG"] = str(user_config_path)
        try:
            mount_path = deployment.start_mount("user", deployment.root / "user-contents")
            print("a create by the user gives", capture_result((mount_path / "file").touch))
            deployment.stop_mount("user")
        except MountRefusedError as error:
            print(error)
        os.environ["FIELDLOCK_CONFIG"] = str(deployment.config_path)
    try:
        deployment.start_mount("admin")
    except MountRefusedError as error:
        check_condition(False, str(error))


run_reproduction(mount_before_operator)
