"""Under a restricted certificate, a chmod by the owner makes a mount discard the writes of an open descriptor.

Steps: root owns a file of mode 666. On a mount with a compute node's or a single user's certificate, open it and write.
Root calls chmod 644 on an admin's mount. After 1.5 s, read, write, fsync and close through the descriptor.
Then the same with a chmod between the open of a new file and its first write.
Expected: the first write is published, and the descriptor keeps working. --control sets mode 766.
"""
import os
import sys
import time
from harness import capture_result, check_condition, run_reproduction

NEW_MODE = 0o766 if "--control" in sys.argv else 0o644


def run_steps(deployment):
    deployment.start_cluster()
    admin_mount = deployment.start_mount("admin")
    for role, options in {"compute-node": [], "single-user": ["--uid", 1000, "--gid", 1000]}.items():
        config_path = deployment.root / f"{role}.toml"
        deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", role,
                           "--name", role, "--output", config_path, *options)
        os.environ["FIELDLOCK_CONFIG"] = str(config_path)
        mount = deployment.start_mount(role)
        (admin_mount / role).touch()
        os.chmod(admin_mount / role, 0o666)
        descriptor = os.open(mount / role, os.O_RDWR)
        os.write(descriptor, b"first")
        os.chmod(admin_mount / role, NEW_MODE)
        time.sleep(1.5)
        results = [capture_result(os.pread, descriptor, 9, 0), capture_result(os.write, descriptor, b"second"),
                   capture_result(os.fsync, descriptor), capture_result(os.close, descriptor)]
        check_condition(results == [b"first", 6, None, None], f"{role}: pread, write, fsync and close gave {results}")
        name = f"{role}-empty"
        with deployment.open_client() as client:
            client.chmod(client.create(f"/{name}"), 0o666)
        descriptor = os.open(mount / name, os.O_WRONLY)
        os.chmod(admin_mount / name, NEW_MODE)
        results = [capture_result(os.write, descriptor, b"first"), capture_result(os.close, descriptor),
                   (admin_mount / name).read_bytes()]
        check_condition(results == [5, None, b"first"], f"{name}: write, close and a read gave {results}")


run_reproduction(run_steps)
