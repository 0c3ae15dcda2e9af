"""After root's `bind --force` of a new directory, the mounts' user can never replace the token, so clones are accepted.

Steps: uid 1000 uses a data directory, which is then lost. Root makes an empty one for that user on ext4 on a loop
device, and binds it with --force. Clone the image. The user imports a tree with the original, and then one with the
clone: `import --data-directory` attaches to the directory as a mount does, and needs no access to /dev/fuse.
Expected: the clone is refused. With --control, uid 1000 runs `bind`.
"""
import os
import shutil
import subprocess
import sys

from harness import CLI, check_condition, run_reproduction

MOUNT_UID = 1000


def run_command(*arguments, uid=0, check=True):
    return subprocess.run(arguments, user=uid, group=uid, extra_groups=[], check=check, stdout=subprocess.DEVNULL)


def make_user_directory(path):
    path.mkdir()
    os.chown(path, MOUNT_UID, MOUNT_UID)
    return path


def mount_image(path):
    path.mkdir()
    run_command("mount", "-o", "loop", path.with_suffix(".image"), path)
    return path / "contents"


def run_steps(deployment):
    root = deployment.root
    source = make_user_directory(root / "source")

    def import_tree(path, data_directory):
        return run_command(CLI, "import", "-q", "--uid", "0", "--data-directory", data_directory, source, path,
                           uid=MOUNT_UID, check=False).returncode

    deployment.start_cluster(1, content_retention_ms=2000)
    os.chown(deployment.config_path, MOUNT_UID, MOUNT_UID)
    assert import_tree("/first", make_user_directory(root / "lost")) == 0
    shutil.rmtree(root / "lost")
    run_command("mkfs.ext4", "-q", root / "disk.image", "16M")
    original = make_user_directory(mount_image(root / "disk"))
    run_command(CLI, "data-directory", "bind", "--force", original, uid=MOUNT_UID if "--control" in sys.argv else 0)
    run_command("fsfreeze", "--freeze", root / "disk")
    run_command("cp", root / "disk.image", root / "clone.image")
    run_command("fsfreeze", "--unfreeze", root / "disk")
    clone = mount_image(root / "clone")

    (source / "file").write_bytes(b"content")
    assert import_tree("/on-original", original) == 0
    print("uid", (original / "tokens").stat().st_uid, "owns the tokens", os.listdir(original / "tokens"))
    exit_code = import_tree("/on-clone", clone)
    print(deployment.run_cli("scrub", "-q", "--data-directory", original, check=False).stdout)
    check_condition(exit_code != 0, f"the import with the clone exited with {exit_code}")


run_reproduction(run_steps)
