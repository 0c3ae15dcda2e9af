"""`data-directory bind` of a block-level clone that still has the servers' token exits with 0, and changes nothing.

Steps: put the data directory on ext4 on a loop device, write a file and unmount. Copy the image, as for a move to
another disk, and bind the clone. Start a mount with the old path, write through it, and start a mount on the clone.
Expected: after the bind, the original is refused, and the clone is mounted.
With --control, the copy is made with `cp -a`.
"""
import subprocess
import sys

from harness import MountRefusedError, check_condition, run_reproduction


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def mount_image(path):
    path.mkdir()
    run_command("mount", "-o", "loop", path.with_suffix(".image"), path)
    return path / "contents"


def try_mount(deployment, name, data_directory):
    try:
        return deployment.start_mount(name, data_directory)
    except MountRefusedError:
        return None


def run_steps(deployment):
    root = deployment.root
    run_command("mkfs.ext4", "-q", root / "disk.image", "16M")
    original = mount_image(root / "disk")
    deployment.start_cluster(1)
    (deployment.start_mount("first", original) / "file").write_bytes(b"version 1")
    deployment.stop_mount("first")
    if "--control" in sys.argv:
        copy = root / "copy"
        run_command("cp", "-a", original, copy)
    else:
        run_command("fsfreeze", "--freeze", root / "disk")
        run_command("cp", root / "disk.image", root / "clone.image")
        run_command("fsfreeze", "--unfreeze", root / "disk")
        copy = mount_image(root / "clone")
    print(deployment.run_cli("data-directory", "bind", copy).stdout)

    old_mount = try_mount(deployment, "on-original", original)
    check_condition(not old_mount, f"after the bind, the original was {'mounted' if old_mount else 'refused'}")
    if old_mount:
        (old_mount / "file").write_bytes(b"version 2")
    new_mount = try_mount(deployment, "on-copy", copy)
    check_condition(new_mount, f"the bound copy was {'mounted' if new_mount else 'refused'}")


run_reproduction(run_steps)
