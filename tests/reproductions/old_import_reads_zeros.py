"""After the upgrade, a file that release 0.1.0 imported reads as zeros with no error.

Steps: with 0.1.0, import a tree with one file. Upgrade by the changelog's steps. Read the file through a mount.
Expected: the source's bytes, or an error. A file that was only extended by truncate still reads as zeros.
With --control, the import runs after the upgrade.
"""
import harness
import os
import sys
from pathlib import Path

from harness import PREFIX, capture_result, check_condition, run_reproduction

CONTENT = b"ACGT" * 8


def select_release(prefix):
    harness.PREFIX = Path(prefix)
    harness.CLI = harness.PREFIX / "bin/fieldlock"


def read_after_upgrade(deployment):
    source_directory = deployment.root / "source"
    source_directory.mkdir()
    (source_directory / "reads").write_bytes(CONTENT)
    select_release(os.environ["FIELDLOCK_PREVIOUS_PREFIX"])
    deployment.start_cluster()
    if "--control" not in sys.argv:
        deployment.run_cli("import", source_directory, "/tree")
    mount_path = deployment.start_mount("a")
    (mount_path / "sparse").touch()
    os.truncate(mount_path / "sparse", 8)
    deployment.stop_mount("a")
    deployment.stop_servers()

    select_release(PREFIX)
    deployment.start_servers()
    deployment.wait_for_cluster()
    mount_path = deployment.start_mount("a")
    deployment.run_cli("data-directory", "quarantine", "-q", deployment.data_directory)
    if "--control" in sys.argv:
        deployment.run_cli("import", source_directory, "/tree")
    scrub = deployment.run_cli("scrub", "-q", "--data-directory", deployment.data_directory, check=False)
    result = capture_result((mount_path / "tree/reads").read_bytes)
    check_condition(result == CONTENT or isinstance(result, str),
                    f"the imported file reads as {result[:8]!r}, and scrub exits with {scrub.returncode}")
    result = capture_result((mount_path / "sparse").read_bytes)
    check_condition(result == bytes(8), f"the sparse file reads as {result!r}")


run_reproduction(read_after_upgrade)
