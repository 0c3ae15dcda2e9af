"""A name that the kernel has only cached must not keep a removed file's contents, as a bind mount does.

Steps: set the retention to 1 s. Mount A gets a dentry of a file in each way: create, mknod, lookup, link, rename and
exchange. It also holds one file by O_PATH, and writes one file without contents after its removal. Mount B rewrites and
removes all files. No process uses the names again.
Expected: only the held file keeps its contents, and has B's bytes. After its close, no inode remains.
The steps are then repeated as on a kernel without FUSE_NOTIFY_PRUNE.
"""
import os
import subprocess
from pathlib import Path

from harness import LIBC, capture_result, check_condition, get_inode, run_reproduction, wait_until

AT_FDCWD, RENAME_EXCHANGE = -100, 2
CONTENT = b"contents of a removed file"


def disable_prune(deployment):
    """Makes FUSE_NOTIFY_PRUNE fail in each process that starts afterwards."""
    library_path = deployment.root / "no_prune.so"
    subprocess.run(["clang++-19", "-shared", "-fPIC", Path(__file__).with_suffix(".cc"), "-o", library_path],
                   check=True)
    os.environ["LD_PRELOAD"] = str(library_path)


def check_contents(deployment, directory_name):
    mount_a, mount_b = (deployment.start_mount(name) / directory_name for name in "ab")
    (mount_a / "directory").mkdir(parents=True)
    for name in ("created", "linked", "renamed", "exchanged", "held"):
        (mount_a / name).write_bytes(b"old")
    os.mknod(mount_a / "node")
    (mount_b / "found").touch()
    (mount_a / "found").stat()
    os.link(mount_a / "linked", mount_a / "directory/link")
    os.rename(mount_a / "renamed", mount_a / "directory/renamed")
    assert LIBC.renameat2(AT_FDCWD, bytes(mount_a / "exchanged"), AT_FDCWD, bytes(mount_a / "node"),
                          RENAME_EXCHANGE) == 0
    held_descriptor = os.open(mount_a / "held", os.O_PATH)
    paths = [path for path in mount_b.rglob("*") if path.is_file()]
    inodes = {get_inode(path.stat()) for path in paths}
    for path in paths:
        path.write_bytes(CONTENT)
        path.unlink()
    os.mknod(mount_b / "empty")
    inodes.add(get_inode((mount_b / "empty").stat()))
    with open(mount_a / "empty", "r+b", buffering=0) as file:
        (mount_b / "empty").unlink()
        file.write(b"private")

    wait_until(lambda: deployment.count_inodes(*inodes) <= 1, 20)
    file_count = deployment.count_inodes(*inodes)
    check_condition(file_count == 1, f"{file_count} inodes remain while one file is in use")
    content = capture_result(Path(f"/proc/self/fd/{held_descriptor}").read_bytes)
    check_condition(content == CONTENT, f"the held file gives {content!r}")
    os.close(held_descriptor)
    check_condition(
        wait_until(lambda: deployment.count_inodes(*inodes) == 0, 20),
        "an inode remains after the last close")
    for name in "ab":
        deployment.stop_mount(name)


def run_steps(deployment):
    deployment.start_cluster(content_retention_ms=1000)
    check_contents(deployment, "with_prune")
    disable_prune(deployment)
    check_contents(deployment, "without_prune")


if __name__ == "__main__":
    run_reproduction(run_steps)
