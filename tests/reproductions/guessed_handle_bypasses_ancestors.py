"""A compute node reads a file beneath a directory that only root may search, by guessing its inode number.

Steps: root creates /private (0700) and /private/file (0644) with an xattr. A session with a compute-node certificate,
whose root is squashed, reads that xattr by the inode number, which it never looked up.
Expected: EACCES, as by path. With --control, the file's mode is 0600.
"""
import sys

from harness import capture_result, check_condition, fieldlock, run_reproduction


def read_guessed_handle(deployment):
    deployment.start_cluster()
    config_path = deployment.root / "node.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "compute-node",
                       "--name", "node", "--output", config_path)
    with deployment.open_client() as admin:
        admin.mkdir("/private", 0o700)
        inode = admin.create("/private/file", 0o600 if "--control" in sys.argv else 0o644)
        admin.setxattr(inode, "user.key", b"secret")
    with fieldlock.Client(config_path, uid=1000, gid=1000) as node:
        results = [capture_result(node.getxattr, location, "user.key") for location in ("/private/file", inode)]
    check_condition(results == ["EACCES", "EACCES"], f"getxattr by path and by handle gave {results}")


run_reproduction(read_guessed_handle)
