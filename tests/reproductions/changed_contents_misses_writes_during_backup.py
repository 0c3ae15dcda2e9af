"""After a restore, `bind` does not report files that were overwritten just after the backup's cut.

Steps: run a backup while threads overwrite files in place, each file once. Restore, and run `bind`.
Expected: each file has its new mtime in the backup, or is reported as
`changed_contents`. With --control, the overwrites begin after the backup.
"""
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import CLI, check_condition, run_reproduction

FILE_COUNT = 900


def overwrite_file(path):
    with open(path, "r+b", buffering=0) as file:
        file.write(b"new")
        os.fsync(file.fileno())


def run_steps(deployment):
    deployment.start_cluster(content_retention_ms=2000)
    mount_path = deployment.start_mount("a")
    paths = [mount_path / f"file-{index}" for index in range(FILE_COUNT)]
    for path in paths:
        path.write_bytes(b"old")
        os.utime(path, (1, 1))
    backup = subprocess.Popen([CLI, "backup", "-q", deployment.root / "tree.backup"])
    if "--control" in sys.argv:
        backup.wait()
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(overwrite_file, paths))
    assert backup.wait() == 0
    deployment.stop_mount("a")
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)
    deployment.start_cluster(content_retention_ms=2000)
    deployment.run_cli("restore", "-q", deployment.root / "tree.backup")
    output = deployment.run_cli("data-directory", "bind", "-q", deployment.data_directory, check=False).stdout
    reported_names = re.findall(r"changed_contents /(\S+)", output)
    deployment.start_mount("a")
    missed_names = [path.name for path in paths
                    if path.name not in reported_names and path.stat().st_mtime == 1 and path.read_bytes() == b"new"]
    check_condition(not missed_names, f"{len(missed_names)} files have new bytes and the old mtime, but are not among "
                                      f"the {len(reported_names)} reported ones: {missed_names}")


run_reproduction(run_steps)
