"""The contents of a file that release 0.1.0 truncated to 0 are never freed, and scrub then reports a problem.

Steps: with 0.1.0, write two files through a mount. Empty one with `set_size`, and the other with O_TRUNC. Upgrade by
the changelog's steps, with the one `data-directory quarantine`. Remove both files through a mount, and wait 5
retentions.
Expected: the old bytes have left the data directory's buckets, and `scrub --data-directory` exits with 0.
With --control, the files are not emptied.
"""
import harness
import os
import sys
import time
from pathlib import Path

from harness import PREFIX, check_condition, run_reproduction

CONTENT = b"contents written by release 0.1.0"


def select_release(prefix):
    harness.PREFIX = Path(prefix)
    harness.CLI = harness.PREFIX / "bin/fieldlock"


def remove_after_upgrade(deployment):
    select_release(os.environ["FIELDLOCK_PREVIOUS_PREFIX"])
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    for name in ("by-command", "by-mount"):
        (mount_path / name).write_bytes(CONTENT)
    if "--control" not in sys.argv:
        deployment.run_cli("set_size", "--uid", 0, "/by-command", 0)
        (mount_path / "by-mount").write_bytes(b"")
    deployment.stop_mount("a")
    deployment.stop_servers()

    select_release(PREFIX)
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text("content_retention_ms = 2000\n" + path.read_text())
    deployment.start_servers()
    deployment.wait_for_cluster()
    mount_path = deployment.start_mount("a")
    deployment.run_cli("data-directory", "quarantine", "-q", deployment.data_directory)
    for name in ("by-command", "by-mount"):
        (mount_path / name).unlink()
    time.sleep(10)
    sizes = sorted(path.stat().st_size for path in deployment.data_directory.glob("[0-9]*/*"))
    check_condition(not sizes, f"the buckets still hold files of {sizes} bytes")
    result = deployment.run_cli("scrub", "-q", "--data-directory", deployment.data_directory, check=False)
    check_condition(result.returncode == 0, f"scrub exited with {result.returncode} and "
                                            f"{result.stdout.count('unknown_contents')} unknown_contents")


run_reproduction(remove_after_upgrade)
