"""getcwd returns a placeholder name after a move into a directory that the job cannot list.

Steps: mount A has a compute-node certificate. A process of uid 1000 works in /running/job on A. Mount B renames that
directory to /closed/done/job-1. Both new ancestors belong to uid 2000, with the modes 0700 and 0711. The process uses
its directory, and calls getcwd.
Expected: as on a local file system, it gets the new path, and can list neither ancestor.
"""
import os

from harness import capture_result, check_condition, run_as_user, run_reproduction


def use_working_directory(root):
    return [os.listdir("."), os.path.relpath(os.getcwd(), root),
            *(capture_result(os.listdir, path) for path in ("..", "../..", root / "closed/done/job-1"))]


def move_job(directory_a, directory_b):
    for name, uid, mode in (("running/job", 1000, 0o755), ("closed", 2000, 0o700), ("closed/done", 2000, 0o711)):
        (directory_b / name).mkdir(mode, parents=True)
        os.chown(directory_b / name, uid, uid)
    os.chdir(directory_a / "running/job")
    os.rename(directory_b / "running/job", directory_b / "closed/done/job-1")
    results = run_as_user(1000, use_working_directory, directory_a)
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
