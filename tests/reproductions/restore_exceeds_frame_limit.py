"""An intact backup cannot be restored if one shard is the home of many directories with many fragments.

Steps: on a cluster with one shard, make 3,000 directories with `mkdir --fragments 1024`, and back up. Check the backup.
Restore it into a new cluster with the same settings, and repeat the command as its error message says.
Expected: the restore succeeds, and the root has 3,000 subdirectories.
With --control, the directories have 64 fragments.
"""
import shutil
import sys

from harness import BASE_PORT, capture_result, check_condition, run_reproduction

DIRECTORY_COUNT = 3000
FRAGMENT_COUNT = 64 if "--control" in sys.argv else 1024


def start_new_cluster(deployment):
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory, ignore_errors=True)
    deployment.run_cli("cluster", "init", "--directory", deployment.cluster_directory, "--hosts", "127.0.0.1",
                       "--base-port", BASE_PORT, "--shards", 1)
    deployment.server_directories = [deployment.cluster_directory / "server-0"]
    deployment.start_servers()
    deployment.wait_for_cluster()


def restore_fragmented_directories(deployment):
    start_new_cluster(deployment)
    deployment.run_cli("mkdir", "-pq", "--uid", 0, "--fragments", FRAGMENT_COUNT,
                       *(f"/run{index}" for index in range(DIRECTORY_COUNT)))
    path = deployment.root / "tree.backup"
    deployment.run_cli("backup", "-q", path)
    print(deployment.run_cli("restore", "--check-only", "-q", path).stdout, end="")
    start_new_cluster(deployment)
    for _ in range(2):
        result = deployment.run_cli("restore", "-q", "--timeout-ms", 5000, path, check=False)
        if result.returncode == 0:
            break
    check_condition(result.returncode == 0, f"the restore exited with {result.returncode}: {result.stdout[-130:]!r}")
    print("server log:", (deployment.server_directories[0] / "server.log").read_text().splitlines()[-1])
    with deployment.open_client(timeout=3) as client:
        count = capture_result(lambda: client.stat("/").subdirectory_count)
    check_condition(count == DIRECTORY_COUNT, f"the root's subdirectory count is {count}")


run_reproduction(restore_fragmented_directories)
