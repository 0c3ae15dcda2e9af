"""A connected mount of the original publishes writes after `bind` of a clone, if its disk was frozen during the bind.

1. The data directory is on ext4 on a loop device. Write "file", and write and remove twenty other files.
2. Freeze the file system, copy its image, and bind the clone. The mount's deletion of the removed contents blocks.
3. Thaw the file system, and overwrite "file" through the old mount, with fsync. Read it through a mount of the clone.

Expected: the overwrite fails with EIO. With --control, the thaw precedes the bind.
"""
import os
import subprocess
import sys
import time

from harness import capture_result, check_condition, run_reproduction


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def mount_image(path):
    path.mkdir()
    run_command("mount", "-o", "loop", path.with_suffix(".image"), path)
    return path / "contents"


def overwrite_file(path):
    with open(path, "r+b", buffering=0) as file:
        file.write(b"version 2")
        os.fsync(file.fileno())
    return "success"


def run_scenario(deployment):
    root = deployment.root
    run_command("mkfs.ext4", "-q", root / "disk.image", "64M")
    original = mount_image(root / "disk")
    deployment.start_cluster(1, content_retention_ms=10000)
    old_mount = deployment.start_mount("old", original)
    (old_mount / "file").write_bytes(b"version 1")
    for index in range(20):
        (old_mount / f"removed-{index}").write_bytes(b"data")
        (old_mount / f"removed-{index}").unlink()
    time.sleep(9)
    run_command("fsfreeze", "--freeze", root / "disk")
    try:
        run_command("cp", "--sparse=always", root / "disk.image", root / "clone.image")
        clone = mount_image(root / "clone")
        time.sleep(9)
        if "--control" not in sys.argv:
            deployment.run_cli("data-directory", "bind", clone)
    finally:
        run_command("fsfreeze", "--unfreeze", root / "disk")
    if "--control" in sys.argv:
        deployment.run_cli("data-directory", "bind", clone, check=False)  # It reports the deleted contents.
    result = capture_result(overwrite_file, old_mount / "file")
    contents = (deployment.start_mount("new", clone) / "file").read_bytes()
    check_condition(result == "EIO", f"the overwrite after the bind gave {result}, and the clone has {contents}")


run_reproduction(run_scenario)
