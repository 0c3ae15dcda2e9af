"""After a move into a directory that the job cannot search, its relative paths fail, or ".." leads to the old parent.

Steps: mount A has a compute-node certificate. A process of uid 1000 works in /running/job on A, with a tmpfs on its
subdirectory scratch. Mount B renames that directory to /closed/inner/done/job-1. /closed has mode 0700, and done 0711.
Expected: as on a local file system, "." stays usable, ".." is done, and the tmpfs stays mounted.
"""
import os
import subprocess
from pathlib import Path

from harness import capture_result, check_condition, run_as_user, run_reproduction


def use_working_directory():
    return [capture_result(function, path) for function, path in (
        (Path.touch, Path("output")), (os.path.exists, "../marker"), (os.listdir, ".."), (os.listdir, "scratch"),
        (os.listdir, "../../../."))]


def move_job(directory_a, directory_b):
    (directory_b / "running/job/scratch").mkdir(parents=True)
    os.chown(directory_b / "running/job", 1000, 1000)
    done_directory = directory_b / "closed/inner/done"
    done_directory.mkdir(0o711, parents=True)
    (done_directory / "marker").touch()
    (directory_b / "closed").chmod(0o700)
    os.chdir(directory_a / "running/job")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "scratch", "scratch"], check=True)
    Path("scratch/result").touch()
    os.rename(directory_b / "running/job", done_directory / "job-1")
    results = run_as_user(1000, use_working_directory)
    os.chdir("/")
    return results


def compare_moves(deployment):
    deployment.start_cluster()
    mount_b = deployment.start_mount("b")
    config_path = deployment.root / "a.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "compute-node",
                       "--name", "a", "--output", config_path)
    os.environ["FIELDLOCK_CONFIG"] = str(config_path)
    mount_a = deployment.start_mount("a")
    local_directory = deployment.root / "local"
    expected, actual = move_job(local_directory, local_directory), move_job(mount_a, mount_b)
    check_condition(actual == expected, f"the calls returned {actual} (local file system: {expected})")


run_reproduction(compare_moves)
