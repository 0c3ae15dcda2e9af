"""Mounts on a data directory and on a block-level clone or an overlay of it both start, and lose each other's writes.

Steps: put the data directory on ext4 on a loop device, write a file and unmount. Copy the image. Start mount A on the
original, and then mounts on an overlay of it and on the clone. Bind the clone. Start a mount on it, clone its image
again, and wait until the running mount has replaced its token.
Expected: the overlay and each clone are refused. After the bind, A's writes fail and the original is refused.
"""
import os
import subprocess

from harness import MountRefusedError, capture_result, check_condition, run_reproduction, wait_until


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def overwrite_file(path, content):
    with open(path, "r+b", buffering=0) as file:
        file.write(content)
        os.fsync(file.fileno())


def mount_image(path):
    path.mkdir()
    run_command("mount", "-o", "loop", path.with_suffix(".image"), path)
    return path / "lower/contents"


def clone_disk(source, path):
    run_command("fsfreeze", "--freeze", source)
    try:
        run_command("cp", source.with_suffix(".image"), path.with_suffix(".image"))
    finally:
        run_command("fsfreeze", "--unfreeze", source)
    return mount_image(path)


def check_refusal(deployment, name, data_directory):
    try:
        deployment.start_mount(name, data_directory)
        is_refused = False
    except MountRefusedError:
        is_refused = True
    check_condition(is_refused, f"{name} was {'refused' if is_refused else 'mounted'}")
    return is_refused


def run_steps(deployment):
    root = deployment.root
    run_command("mkfs.ext4", "-q", root / "disk.image", "16M")
    original = mount_image(root / "disk")
    deployment.start_cluster(content_retention_ms=2000)
    (deployment.start_mount("first", original) / "file").write_bytes(b"version 1")
    deployment.stop_mount("first")
    clone = clone_disk(root / "disk", root / "clone")
    mount_a = deployment.start_mount("a", original)
    for name in ("upper", "work", "overlay"):
        (root / "disk" / name).mkdir()
    run_command("mount", "-t", "overlay", "overlay", root / "disk/overlay", "-o",
                f"lowerdir={original.parent},upperdir={root}/disk/upper,workdir={root}/disk/work")
    if not all([check_refusal(deployment, "on-overlay", root / "disk/overlay/contents"),
                check_refusal(deployment, "on-clone", clone)]):
        return
    overwrite_file(mount_a / "file", b"version 1")

    deployment.run_cli("data-directory", "bind", clone)
    error_name = capture_result(overwrite_file, mount_a / "file", b"version 2")
    check_condition(error_name == "EIO", f"after the bind, a write on the original gives {error_name or 'success'}")
    check_refusal(deployment, "on-original", original)

    mount_b = deployment.start_mount("b", clone)
    snapshot = clone_disk(root / "clone", root / "snapshot")

    def read_token_sequence(directory):
        return max(int(name.partition("-")[0]) for name in os.listdir(directory / "tokens") if name[0].isdigit())

    # The second successor shows that the servers have the first.
    assert wait_until(lambda: read_token_sequence(clone) > read_token_sequence(snapshot) + 1, 300)
    check_refusal(deployment, "on-snapshot", snapshot)
    overwrite_file(mount_b / "file", b"version 3")


run_reproduction(run_steps)
