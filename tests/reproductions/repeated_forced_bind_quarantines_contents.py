"""The repetition of an interrupted `bind --force` quarantines every file created since the cluster's restore.

1. A backup is restored into a new cluster, the data directory is bound, and a mount writes and fsyncs /new.
2. identity.toml is lost, so the operator runs `bind --force`. It is killed after it has written a new identity.toml.
3. The operator repeats the command, as the manual allows.

Expected: /new has its contents. With --control, the first `bind --force` is not interrupted.
"""
import os
import shutil
import subprocess
import sys

from harness import CLI, MissedRaceError, capture_result, check_condition, run_reproduction


def write_file(deployment, name):
    with open(deployment.start_mount("mount") / name, "w") as file:
        file.write(name)
        file.flush()
        os.fsync(file.fileno())
    deployment.stop_mount("mount")


def run_scenario(deployment):
    deployment.start_cluster()
    write_file(deployment, "old")
    deployment.run_cli("backup", deployment.root / "backup")
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)
    deployment.start_cluster()
    deployment.run_cli("restore", deployment.root / "backup")
    deployment.run_cli("data-directory", "bind", deployment.data_directory)
    write_file(deployment, "new")

    identity_path = deployment.data_directory / "identity.toml"
    identity_path.unlink()
    arguments = ["data-directory", "bind", "--force", deployment.data_directory]
    process = subprocess.Popen([CLI, *arguments])
    if "--control" not in sys.argv:
        while not identity_path.exists() and process.poll() is None:
            pass
        process.kill()
    if process.wait() == 0 and "--control" not in sys.argv:
        raise MissedRaceError("bind ended before the signal")
    print(deployment.run_cli(*arguments, check=False).stdout)
    result = capture_result((deployment.start_mount("mount") / "new").read_text)
    check_condition(result == "new", f"reading /new returns {result}")


run_reproduction(run_scenario)
