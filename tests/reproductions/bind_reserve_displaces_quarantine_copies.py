"""After a restore, the reserve of `data-directory bind` takes the space in which all quarantine copies would fit.

Steps: write 3 files of 20,000 bytes, take a backup, and append 3 bytes to each. Restore the backup into a new cluster.
Leave 256 KiB free on the data directory's ext4, and run `bind`.
Expected: the quarantine has a copy or a tail of each file. With --control, 1 MiB is free.
"""
import os
import shutil
import subprocess
import sys

from harness import check_condition, run_reproduction

FILE_COUNT = 3
FREE_BYTES = 1 << 20 if "--control" in sys.argv else 256 << 10


def run_scenario(deployment):
    disk_path, image_path = deployment.root / "disk", deployment.root / "disk.image"
    disk_path.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", image_path, "16M"], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, disk_path], check=True)
    directory = deployment.data_directory = disk_path / "contents"
    deployment.start_cluster(1, content_retention_ms=1000)
    mount = deployment.start_mount("a")
    paths = [mount / str(index) for index in range(FILE_COUNT)]
    for path in paths:
        path.write_bytes(b"o" * 20000)
    deployment.run_cli("backup", "--quiet", deployment.root / "backup")
    for path in paths:
        with open(path, "ab") as file:
            file.write(b"new")
    deployment.stop_mount("a")
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)
    deployment.start_cluster(1, content_retention_ms=1000)
    deployment.run_cli("restore", "--quiet", deployment.root / "backup")
    with open(disk_path / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk_path).free - FREE_BYTES)
    print(deployment.run_cli("data-directory", "bind", "--quiet", directory, check=False).stdout)
    copy_count = len(list(directory.glob("quarantine/*/*/*")))
    free_kib = shutil.disk_usage(disk_path).free >> 10
    check_condition(copy_count == FILE_COUNT, f"{copy_count} of {FILE_COUNT} files were kept; {free_kib} KiB are free")


run_reproduction(run_scenario)
