"""After a restore, `data-directory bind` fills the data directory with copies of small files, and fails each time.

1. The data directory is on ext4 without reserved blocks. Write 300 small files, take a backup, and append to each.
2. Restore the backup into a new cluster. Leave 1.6 MiB free: the copies take 1.2 MiB, and so do their buckets.
   With --inodes, leave all blocks free instead, but only 200 inodes.
3. Run `bind`. If it fails, repeat it, and once more without the quarantine.

Expected: `bind` reports the files that have no copy, and the cluster can be mounted (DATA-6, DATA-7).
With --control, the file system has enough space.
"""
import os
import shutil
import subprocess
import sys

from harness import MountRefusedError, check_condition, run_reproduction

FILE_COUNT = 300


def bind_directory(deployment, directory):
    result = deployment.run_cli("data-directory", "bind", "--quiet", directory, check=False)
    print(f"bind exited with {result.returncode}: {result.stdout.splitlines()[-1]}")
    return result.returncode in (0, 4)


def consume_space(disk):
    if "--inodes" in sys.argv:
        for index in range(os.statvfs(disk).f_favail - 200):
            (disk / f"filler-{index}").touch()
    else:
        with open(disk / "filler", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - (1600 << 10))


def run_scenario(deployment):
    disk, image = deployment.root / "disk", deployment.root / "disk.image"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-N", "2048", image, "32M"], check=True)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    directory = disk / "contents"
    deployment.start_cluster(1, content_retention_ms=1000)
    mount = deployment.start_mount("a", directory)
    paths = [mount / str(index) for index in range(FILE_COUNT)]
    for path in paths:
        path.write_bytes(b"old")
    deployment.run_cli("backup", "--quiet", deployment.root / "backup")
    for path in paths:
        with open(path, "ab") as file:
            file.write(b"new")
    deployment.stop_mount("a")
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)
    deployment.start_cluster(1, content_retention_ms=1000)
    deployment.run_cli("restore", "--quiet", deployment.root / "backup")
    if "--control" not in sys.argv:
        consume_space(disk)
    print(f"{shutil.disk_usage(disk).free >> 10} KiB and {os.statvfs(disk).f_favail} inodes are free")
    if not bind_directory(deployment, directory) and not bind_directory(deployment, directory):
        shutil.rmtree(directory / "quarantine")
        bind_directory(deployment, directory)
    try:
        deployment.start_mount("a", directory)
    except MountRefusedError:
        check_condition(False, "the restored cluster cannot be mounted after 3 runs of bind")
        return
    check_condition(all(path.read_bytes() == b"old" for path in paths), "the files were compared with the backup")


run_reproduction(run_scenario)
