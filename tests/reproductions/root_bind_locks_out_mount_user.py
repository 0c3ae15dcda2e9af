"""After root has run `bind` and the manual's undo, the mounts' user cannot use the data directory.

Steps: uid 1000 owns the data directory, and imports a file into it before a backup and one after. Root restores the
backup into a test cluster, and binds the directory to it by mistake. Root undoes that by the manual: `cp -aln`, and
`bind` with the first cluster. Uid 1000 then runs `scrub --data-directory`, which opens the directory as a mount does.
Expected: the directory and its files keep their owners and modes, and the scrub exits with 0.
With --control, uid 1000 runs `bind` and `cp`.
"""
import os
import shutil
import subprocess
import sys

from harness import CLI, check_condition, run_reproduction

MOUNT_UID = 1000
OPERATOR_UID = MOUNT_UID if "--control" in sys.argv else 0


def run_command(uid, *arguments, check=True):
    return subprocess.run(list(map(str, arguments)), user=uid, group=uid, extra_groups=[], text=True, check=check,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def undo_bind(deployment):
    directory, source_path = deployment.data_directory, deployment.root / "source"
    directory.mkdir()
    os.chown(directory, MOUNT_UID, MOUNT_UID)
    source_path.mkdir()
    (source_path / "file").write_bytes(b"contents")
    backup_path, production_path = deployment.root / "tree.backup", deployment.root / "production"

    def start_cluster():
        deployment.start_servers()
        deployment.wait_for_cluster()
        os.chown(deployment.config_path, MOUNT_UID, MOUNT_UID)

    def list_access_rights():
        return {str(path.relative_to(directory)): f"{path.stat().st_uid} {path.stat().st_mode & 0o777:o}"
                for path in [directory, *directory.glob("[0-9i]*")]}

    deployment.initialize_cluster(content_retention_ms=1000)
    start_cluster()
    run_command(MOUNT_UID, CLI, "import", "--uid", 0, "--data-directory", directory, source_path, "/first")
    deployment.run_cli("backup", "-q", backup_path)
    run_command(MOUNT_UID, CLI, "import", "--uid", 0, "--data-directory", directory, source_path, "/second")
    expected_rights = list_access_rights()
    deployment.stop_servers()
    deployment.cluster_directory.rename(production_path)

    deployment.initialize_cluster(content_retention_ms=1000)
    start_cluster()
    deployment.run_cli("restore", "-q", backup_path)
    run_command(OPERATOR_UID, CLI, "data-directory", "bind", directory)
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)

    production_path.rename(deployment.cluster_directory)
    start_cluster()
    run_command(OPERATOR_UID, "cp", "-aln", f"{next(directory.glob('quarantine/*'))}/.", directory)
    run_command(OPERATOR_UID, CLI, "data-directory", "bind", directory)
    print(f"owners and modes were {expected_rights}, and are {list_access_rights()}")
    result = run_command(MOUNT_UID, CLI, "scrub", "-q", "--data-directory", directory, check=False)
    check_condition(result.returncode == 0, f"the scrub exited with {result.returncode}: {result.stdout.strip()}")


run_reproduction(undo_bind)
