"""A single user's descriptor fails after a chmod of root's file, if another mount held the write lock at its open.

Steps: the library creates an empty file. An admin's mount opens it with O_TRUNC, a single user's mount opens it for
writing, and the former closes it. Root gives the file mode 700, and the user's descriptor writes.
Expected: the write succeeds. With --control, the admin's mount does not open the file.
"""
import os
import sys

from harness import capture_result, check_condition, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster(1)
    admin_mount = deployment.start_mount("admin")
    deployment.use_single_user_certificate(1000)
    user_mount = deployment.start_mount("user")
    with deployment.open_client() as admin:
        admin.mkdir("/directory")
        admin.create("/directory/file", 0o666)
        other_descriptors = []
        if "--control" not in sys.argv:
            other_descriptors.append(os.open(admin_mount / "directory/file", os.O_WRONLY | os.O_TRUNC))
        descriptor = os.open(user_mount / "directory/file", os.O_RDWR)
        for other_descriptor in other_descriptors:
            os.close(other_descriptor)
        # This waits for the release of the write lock.
        admin.truncate("/directory/file", 0)
        admin.chmod("/directory/file", 0o700)
        result = capture_result(os.write, descriptor, b"data")
        check_condition(result == 4, f"the write gave {result}")


run_reproduction(run_scenario)
