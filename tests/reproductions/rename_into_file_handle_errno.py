"""A rename whose destination is below the handle of a regular file gives ENOENT or EACCES instead of ENOTDIR.

Steps: call rename((directory, "missing"), (file, "x")) as root and as uid 1000, for 8 directories. `file` is the handle
of a regular file with mode 644.
Expected: ENOTDIR, as renameat(2) gives on the local file system.
With --control the destination is the path "/file/x".
"""
import os
import sys
from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def rename_into_file(deployment):
    deployment.start_cluster()
    local_file = os.open(deployment.root / "file", os.O_CREAT | os.O_RDONLY, 0o644)
    local_directory = os.open(deployment.root, os.O_RDONLY)
    expected = capture_result(lambda: os.rename("missing", "x", src_dir_fd=local_directory, dst_dir_fd=local_file))
    with deployment.open_client() as root, deployment.open_client(uid=1000, gid=1000) as user:
        inode = root.create("/file")
        destination = "/file/x" if IS_CONTROL else (inode, "x")
        directories = [root.mkdir(f"/d{index}", 0o777) for index in range(8)]
        for name, client in (("root", root), ("uid 1000", user)):
            actual = {capture_result(client.rename, (directory, "missing"), destination) for directory in directories}
            check_condition(actual == {expected}, f"{name} got {sorted(actual)} (local file system: {expected})")


run_reproduction(rename_into_file)
