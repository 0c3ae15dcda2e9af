"""Mounts on two copies of the data directory lose fsynced writes with no error.

Steps: write a file, and unmount. Copy the data directory whole. Start mount A on the copy, and mount B on the original.
Then bind the cluster to the copy while B still runs, and overwrite the file through the copy. Rename the copy.
Expected: A is refused until the bind. After it, B's writes fail and the original is refused. The renamed copy works.
--control gives A the original directory and omits the bind; each mount must then read the other's writes.
"""
import os
import subprocess
import sys

from harness import MountRefusedError, capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def overwrite_file(path, content):
    with open(path, "r+b", buffering=0) as file:
        file.write(content)
        os.fsync(file.fileno())


def is_refused(deployment, name, data_directory):
    try:
        deployment.start_mount(name, data_directory)
    except MountRefusedError:
        return True
    return False


def use_both_copies(deployment):
    deployment.start_cluster(content_retention_ms=2000)
    (deployment.start_mount("first") / "file").write_bytes(b"version 1")
    deployment.stop_mount("first")
    if IS_CONTROL:
        mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
        for writer, reader, content in (mount_a, mount_b, b"version 2"), (mount_b, mount_a, b"version 3"):
            overwrite_file(writer / "file", content)
            check_condition((reader / "file").read_bytes() == content, f"{reader.name} must read {content!r}")
        return
    copy_directory = deployment.root / "contents-copy"
    subprocess.run(["cp", "-a", deployment.data_directory, copy_directory], check=True)
    check_condition(is_refused(deployment, "a", copy_directory), "a mount started on the copy without a bind")
    mount_b = deployment.start_mount("b")

    deployment.run_cli("data-directory", "bind", copy_directory)
    error_name = capture_result(overwrite_file, mount_b / "file", b"version 1")
    check_condition(error_name == "EIO", f"after the bind, a write on the original gives {error_name or 'success'}")
    check_condition(is_refused(deployment, "original", deployment.data_directory),
                    "a mount started on the original after the bind")
    overwrite_file(deployment.start_mount("copy", copy_directory) / "file", b"version 2")
    deployment.stop_mount("copy")
    moved_directory = copy_directory.rename(deployment.root / "contents-moved")
    content = capture_result((deployment.start_mount("moved", moved_directory) / "file").read_bytes)
    check_condition(content == b"version 2", f"the renamed copy gives {content!r}")


run_reproduction(use_both_copies)
