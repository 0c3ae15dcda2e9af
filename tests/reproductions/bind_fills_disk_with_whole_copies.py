"""After a restore, `data-directory bind` fails with ENOSPC each time, although the added bytes of all files would fit.

1. The data directory is on a tmpfs of 110 MiB. Write 20 files of 3 MiB, take a backup, and append 1 MiB to each.
   So 30 MiB are free, and the added bytes take 20 MiB.
2. Restore the backup into a new cluster, and run `bind`. If it fails, repeat it, and once more without the quarantine.

Expected: `bind` keeps only the added bytes of some files, and the cluster can be mounted (DATA-6, DATA-7).
With --control, the tmpfs has 200 MiB.
"""
import os
import shutil
import subprocess
import sys

from harness import MountRefusedError, check_condition, run_reproduction

MIB = 1 << 20


def bind_directory(deployment):
    result = deployment.run_cli("data-directory", "bind", "--quiet", deployment.data_directory, check=False)
    print(f"bind exited with {result.returncode}: {result.stdout.splitlines()[-1]}")
    return result.returncode in (0, 4)


def run_scenario(deployment):
    deployment.data_directory.mkdir()
    size_mib = 200 if "--control" in sys.argv else 110
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", deployment.data_directory], check=True)
    deployment.start_cluster(1, content_retention_ms=1000)
    mount = deployment.start_mount("a")
    contents = {mount / str(index): os.urandom(3 * MIB) for index in range(20)}
    for path, data in contents.items():
        path.write_bytes(data)
    backup_path = deployment.root / "backup"
    deployment.run_cli("backup", "--quiet", backup_path)
    for path in contents:
        with open(path, "ab") as file:
            file.write(os.urandom(MIB))
    deployment.stop_mount("a")
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)
    deployment.start_cluster(1, content_retention_ms=1000)
    deployment.run_cli("restore", "--quiet", backup_path)
    print(f"{shutil.disk_usage(deployment.data_directory).free // MIB} MiB are free")
    if not bind_directory(deployment) and not bind_directory(deployment):
        shutil.rmtree(deployment.data_directory / "quarantine")
        bind_directory(deployment)
    try:
        deployment.start_mount("a")
    except MountRefusedError:
        check_condition(False, "the restored cluster cannot be mounted after 3 runs of bind")
        return
    intact_count = sum(path.read_bytes() == data for path, data in contents.items())
    check_condition(intact_count == len(contents), f"{intact_count} of {len(contents)} files have the backup's bytes")


run_reproduction(run_scenario)
