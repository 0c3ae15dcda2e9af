"""After a restore, no command can name the changed files beyond the first 1,000 problems of `data-directory bind`.

1. Write 1,200 files through a mount, take a backup, and overwrite each file in place.
2. Restore the backup into a new cluster, and run `data-directory bind --json`.
3. Run `bind` again, and `scrub --data-directory`.

Expected: one of the reports names each file that reads other bytes than at the backup (DATA-7, and the changelog:
"reports each file that was written since the backup"). With --control, there are 900 files.
"""
import json
import shutil
import subprocess
import sys
import time

from harness import CLI, capture_result, check_condition, get_inode, run_reproduction


def list_reported_inodes(*arguments):
    result = subprocess.run([CLI, *arguments, "--quiet", "--json"], stdout=subprocess.PIPE, text=True)
    problems = [problem for line in result.stdout.splitlines() for problem in json.loads(line).get("problems", [])]
    print(f"{arguments[:2]} exited with {result.returncode}, and listed {len(problems)} problems")
    return {int(problem["inode"]) for problem in problems}


def run_scenario(deployment):
    deployment.start_cluster(1, content_retention_ms=1000)
    mount = deployment.start_mount("a")
    paths = [mount / str(index) for index in range(900 if "--control" in sys.argv else 1200)]
    for path in paths:
        path.write_bytes(b"old")
    backup_path = deployment.root / "backup"
    deployment.run_cli("backup", "--quiet", backup_path)
    time.sleep(0.1)
    for path in paths:
        with open(path, "r+b") as file:
            file.write(b"new")
    deployment.stop_mount("a")
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)
    deployment.start_cluster(1, content_retention_ms=1000)
    deployment.run_cli("restore", "--quiet", backup_path)
    reported_inodes = set()
    for command in (("data-directory", "bind"), ("data-directory", "bind"), ("scrub", "--data-directory")):
        reported_inodes |= list_reported_inodes(*command, deployment.data_directory)
    deployment.start_mount("a")
    unreported_count = sum(capture_result(path.read_bytes) != b"old" and get_inode(path.stat()) not in reported_inodes
                           for path in paths)
    check_condition(unreported_count == 0,
                    f"{unreported_count} of {len(paths)} files have newer bytes, and are in no report")


run_reproduction(run_scenario)
