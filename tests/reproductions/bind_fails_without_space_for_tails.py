"""After a restore, `data-directory bind` always fails if the bytes that were added since the backup do not fit again.

Steps: the data directory is on a tmpfs of 4 MiB. Write 300 files, take a backup, and append 2 pages to each. Restore
the backup into a new cluster, and run `bind`.
Expected: `bind` reports each file that has no copy in the quarantine, and the cluster can be mounted.
"""
import shutil
import subprocess

from harness import check_condition, run_reproduction

FILE_COUNT = 300


def run_scenario(deployment):
    directory = deployment.data_directory
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", directory], check=True)
    deployment.start_cluster(1, content_retention_ms=1000)
    mount = deployment.start_mount("a")
    paths = [mount / str(index) for index in range(FILE_COUNT)]
    for path in paths:
        path.write_bytes(b"old")
    deployment.run_cli("backup", "-q", deployment.root / "backup")
    for path in paths:
        with open(path, "ab") as file:
            file.write(b"x" * 8192)
    deployment.stop_mount("a")
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)
    deployment.start_cluster(1, content_retention_ms=1000)
    deployment.run_cli("restore", "-q", deployment.root / "backup")
    result = deployment.run_cli("data-directory", "bind", "-q", directory, check=False)
    check_condition(result.returncode == 4, f"bind exited with {result.returncode}: {result.stdout[-100:]}")
    if result.returncode != 4:
        return
    copy_count = len(list(directory.glob("quarantine/*/*/*")))
    reported_count = result.stdout.count("the quarantine has none of")
    check_condition(copy_count > 0 and copy_count + reported_count == FILE_COUNT,
                    f"{copy_count} files have a copy, and {reported_count} are reported without one")
    deployment.start_mount("a")
    check_condition(all(path.read_bytes() == b"old" for path in paths), "the files were compared with the backup")


run_reproduction(run_scenario)
