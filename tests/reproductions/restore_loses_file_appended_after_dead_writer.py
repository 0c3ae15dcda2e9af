"""data-directory.md, "After a restore": a file that was only extended since the backup is unreadable after `bind`.

1. Write a log file, and take a backup.
2. A mount appends to it, and is killed with the file open. A second mount appends to it.
3. Restore the backup into a new cluster, and bind the data directory.

Expected (row "Extended"): the file has the backup's size and bytes.
With --control, the first mount closes the file before it is killed.
"""
import os
import signal
import sys
import time

from harness import capture_result, check_condition, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster(content_retention_ms=1000)
    first_mount, second_mount = deployment.start_mount("a"), deployment.start_mount("b")
    (first_mount / "log").write_bytes(b"before the backup\n")
    deployment.run_cli("backup", "-q", deployment.root / "backup")
    descriptor = os.open(first_mount / "log", os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"first append\n")
    if "--control" in sys.argv:
        os.close(descriptor)
    deployment.stop_mount("a", signal.SIGKILL)
    with open(second_mount / "log", "ab") as file:
        file.write(b"second append\n")
    time.sleep(3)
    deployment.stop_mount("b")
    deployment.stop_servers()

    deployment.cluster_directory = deployment.root / "restored"
    os.environ["FIELDLOCK_CONFIG"] = str(deployment.cluster_directory / "client.toml")
    deployment.start_cluster(content_retention_ms=1000)
    deployment.run_cli("restore", "-q", deployment.root / "backup")
    result = deployment.run_cli("data-directory", "bind", "-q", deployment.data_directory, check=False)
    print(result.stdout)
    actual = capture_result((deployment.start_mount("c") / "log").read_bytes)
    check_condition(actual == b"before the backup\n", f"bind exited with {result.returncode}; the read gave {actual}")


run_reproduction(run_scenario)
