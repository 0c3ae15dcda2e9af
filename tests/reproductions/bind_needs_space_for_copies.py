"""`bind` never completes if a file that was extended since the backup is larger than the free space.

Steps: the data directory is on a tmpfs of 100 MiB. Write a file of 60 MiB, take a backup, and append 1 byte. Restore
into a new cluster, and run `bind` twice. Mount the new cluster.
Expected: the restored cluster can be mounted, and `bind` does not leave the file system full.
With --control, nothing is appended.
"""
import os
import shutil
import subprocess
import sys

from harness import MountRefusedError, check_condition, run_reproduction


def bind_directory(deployment):
    disk_path, backup_path = deployment.root / "disk", deployment.root / "tree.backup"
    disk_path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100M", "tmpfs", disk_path], check=True)
    deployment.data_directory = disk_path / "contents"
    deployment.start_cluster(content_retention_ms=1000)
    path = deployment.start_mount("a") / "reads.bam"
    path.write_bytes(b"x" * (60 << 20))
    deployment.run_cli("backup", "-q", backup_path)
    if "--control" not in sys.argv:
        with open(path, "ab") as file:
            file.write(b"y")
    deployment.stop_mount("a")
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)
    deployment.start_cluster(content_retention_ms=1000)
    deployment.run_cli("restore", "-q", backup_path)
    for _ in range(2):
        result = deployment.run_cli("data-directory", "bind", "-q", deployment.data_directory, check=False)
        print(f"bind exited with {result.returncode} and printed {result.stdout.strip()!r}")
    available_block_count = os.statvfs(disk_path).f_bavail
    check_condition(available_block_count > 0, f"the file system has {available_block_count} available blocks")
    try:
        deployment.start_mount("b")
    except MountRefusedError:
        check_condition(False, "the restored cluster cannot be mounted")


run_reproduction(bind_directory)
