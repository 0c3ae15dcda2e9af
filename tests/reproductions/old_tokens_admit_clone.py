"""After a mistaken `bind --force` is undone, mounts accept a clone that lacks the servers' token.

1. The data directory is on ext4 on a loop device. Six mounts replace its token. Take a backup, and restore it.
2. Bind a new directory with --force, and mount it, which makes the first token. Then bind the real directory.
3. Clone the image. Start a mount on the directory, which replaces the token, and then one on the clone.

Expected: the clone is refused.
"""
import os
import subprocess

from harness import MountRefusedError, check_condition, run_reproduction


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def mount_image(path):
    path.mkdir()
    run_command("mount", "-o", "loop", path.with_suffix(".image"), path)
    return path / "contents"


def run_scenario(deployment):
    root = deployment.root
    run_command("mkfs.ext4", "-q", root / "disk.image", "16M")
    original = mount_image(root / "disk")
    deployment.start_cluster(1, content_retention_ms=1000)
    for _ in range(6):
        deployment.start_mount("old", original)
        deployment.stop_mount("old")
    deployment.run_cli("backup", "-q", root / "backup")
    deployment.stop_servers()
    deployment.cluster_directory = root / "restored"
    os.environ["FIELDLOCK_CONFIG"] = str(deployment.cluster_directory / "client.toml")
    deployment.start_cluster(1, content_retention_ms=1000)
    deployment.run_cli("restore", "-q", root / "backup")
    deployment.run_cli("data-directory", "bind", "-q", "--force", root / "mistake")
    deployment.start_mount("on-mistake", root / "mistake")
    deployment.stop_mount("on-mistake")
    deployment.run_cli("data-directory", "bind", "-q", original)

    run_command("fsfreeze", "--freeze", root / "disk")
    run_command("cp", root / "disk.image", root / "clone.image")
    run_command("fsfreeze", "--unfreeze", root / "disk")
    deployment.start_mount("on-original", original)
    try:
        deployment.start_mount("on-clone", mount_image(root / "clone"))
        check_condition(False, "the clone was mounted")
    except MountRefusedError:
        pass


run_reproduction(run_scenario)
