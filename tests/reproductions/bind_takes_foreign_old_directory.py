"""On an upgraded cluster, `bind` without --force takes the data directory of another 0.1.0 cluster.

Steps: with 0.1.0, write a file on cluster A and another on cluster B, each with its own data directory. Upgrade B; it
was never restored. Before B's first mount, run `data-directory bind` on B with A's directory, which a mount refuses.
Expected: bind exits with 1, and A's contents stay in their buckets.
With --control, B is first mounted with its own directory.
"""
import harness
import os
import shutil
import sys
from pathlib import Path

from harness import PREFIX, MountRefusedError, capture_result, check_condition, run_reproduction


def select_release(prefix):
    harness.PREFIX = Path(prefix)
    harness.CLI = harness.PREFIX / "bin/fieldlock"


def bind_foreign_directory(deployment):
    select_release(os.environ["FIELDLOCK_PREVIOUS_PREFIX"])
    directories = [deployment.root / "contents-a", deployment.root / "contents-b"]
    for directory, file_count in zip(directories, (20, 1)):
        shutil.rmtree(deployment.cluster_directory, ignore_errors=True)
        deployment.start_cluster(1)
        mount_path = deployment.start_mount("m", directory)
        for index in range(file_count):
            (mount_path / f"file-{index}").write_text(directory.name)
        deployment.stop_mount("m")
        deployment.stop_servers()
    select_release(PREFIX)
    deployment.start_servers()
    deployment.wait_for_cluster()
    try:
        deployment.start_mount("m", directories[0])
        raise RuntimeError("a mount accepted the other cluster's directory")
    except MountRefusedError:
        pass
    if "--control" in sys.argv:
        deployment.start_mount("m", directories[1])
        deployment.stop_mount("m")
    result = deployment.run_cli("data-directory", "bind", "-q", directories[0], check=False)
    remaining_count = len(list(directories[0].glob("[0-9]*/*")))
    check_condition(result.returncode == 1 and remaining_count == 20,
                    f"bind exited with {result.returncode}, and left {remaining_count} of A's 20 content files")
    if result.returncode != 1:
        print("B's file now reads", capture_result((deployment.start_mount("m", directories[0]) / "file-0").read_text))


run_reproduction(bind_foreign_directory)
