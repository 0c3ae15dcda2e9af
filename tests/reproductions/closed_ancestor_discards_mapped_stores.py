"""On a single user's mount, closing an ancestor discards the earlier stores into a shared mapping.

Steps: on a mount with a single user's certificate, map the user's own file and store into it. Then an admin closes its
directory with chmod 700. Call msync, munmap and close.
Expected: they succeed, and the stores are in the file, as the bytes of an earlier write() are.
With --control, the directory stays open.
"""
import mmap
import os
import sys

from harness import capture_result, check_condition, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster()
    directory = deployment.start_mount("admin") / "project"
    directory.mkdir()
    (directory / "file").write_bytes(b"old")
    os.chown(directory / "file", 1000, 1000)
    config_path = deployment.root / "user.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                       "--name", "user", "--uid", 1000, "--gid", 1000, "--output", config_path)
    os.environ["FIELDLOCK_CONFIG"] = str(config_path)
    descriptor = os.open(deployment.start_mount("user") / "project/file", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 3)
    mapping[:] = b"new"
    directory.chmod(0o755 if "--control" in sys.argv else 0o700)
    results = [capture_result(mapping.flush), capture_result(mapping.close), capture_result(os.close, descriptor)]
    contents = (directory / "file").read_bytes()
    check_condition(contents == b"new", f"msync, munmap and close gave {results}, and the file has {contents}")


run_reproduction(run_scenario)
