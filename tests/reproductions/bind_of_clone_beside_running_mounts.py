"""A mount on the original keeps writing after `data-directory bind` of a clone that still has the token.

Steps: mount a data directory on ext4 on a loop device, and bind that same directory. Clone the image, and bind the
clone. After each `bind`, write and sync through the mount.
Expected: the first write succeeds, and the second fails with EIO.
"""
import errno
import os
import subprocess

from harness import check_condition, run_reproduction


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def mount_image(path):
    path.mkdir()
    run_command("mount", "-o", "loop", path.with_suffix(".image"), path)
    return path / "contents"


def try_write(path):
    """Returns the error number, or 0."""
    try:
        with open(path, "ab", buffering=0) as file:
            file.write(b"content")
            os.fsync(file.fileno())
    except OSError as error:
        return error.errno
    return 0


def run_steps(deployment):
    root = deployment.root
    run_command("mkfs.ext4", "-q", root / "disk.image", "16M")
    original = mount_image(root / "disk")
    deployment.start_cluster(1, content_retention_ms=2000)
    path = deployment.start_mount("a", original) / "file"
    deployment.run_cli("data-directory", "bind", "-q", original)
    error_number = try_write(path)
    check_condition(error_number == 0, f"after the bind of its own directory, a write gives errno {error_number}")
    run_command("fsfreeze", "--freeze", root / "disk")
    run_command("cp", root / "disk.image", root / "clone.image")
    run_command("fsfreeze", "--unfreeze", root / "disk")
    deployment.run_cli("data-directory", "bind", "-q", mount_image(root / "clone"))
    error_number = try_write(path)
    check_condition(error_number == errno.EIO, f"after the bind of the clone, a write gives errno {error_number}")


run_reproduction(run_steps)
