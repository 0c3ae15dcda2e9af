"""A second `bind` of a restored cluster quarantines every file written since its restore.

1. Back up the cluster, and copy the data directory. Lose both. Restore the cluster, and resume service at once with
   `bind --force` on a new directory. A mount writes and fsyncs /new.
2. With no mount running, copy the saved data directory back with `cp -a`. That also replaces identity.toml.
3. A mount now refuses the directory and recommends `bind`. Run it.

Expected: /old and /new have their contents. With --control, step 2 leaves out identity.toml.
"""
import os
import shutil
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction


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
    saved_directory = deployment.data_directory.rename(deployment.root / "saved")
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)
    deployment.start_cluster()
    deployment.run_cli("restore", deployment.root / "backup")
    assert deployment.run_cli("data-directory", "bind", "--force", deployment.data_directory,
                              check=False).returncode == 4
    write_file(deployment, "new")

    if "--control" in sys.argv:
        (saved_directory / "identity.toml").unlink()
    subprocess.run(["cp", "-a", f"{saved_directory}/.", deployment.data_directory], check=True)
    print(deployment.run_cli("data-directory", "bind", "-q", deployment.data_directory, check=False).stdout)
    mount_path = deployment.start_mount("mount")
    for name in ("old", "new"):
        result = capture_result((mount_path / name).read_text)
        check_condition(result == name, f"reading /{name} returns {result}")


run_reproduction(run_scenario)
