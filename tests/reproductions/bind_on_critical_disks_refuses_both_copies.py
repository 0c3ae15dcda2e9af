"""While the servers' disks are critical, `data-directory bind` of an older copy fails after it has recorded the copy.

1. The server has a tmpfs of 512 MiB. Write a file through a mount, unmount, and copy the data directory with `cp -a`.
2. Mount and unmount the original once more, which replaces the token.
3. Another program leaves 40 MiB of the server's disk available. Reads and deletes still work.
4. Bind the copy, and try to mount the copy and the original.

Expected: one of the two directories can be mounted. With --control, the other program's file is absent.
"""
import os
import shutil
import subprocess
import sys
import time

from harness import MountRefusedError, check_condition, run_reproduction


def can_mount(deployment, name, data_directory):
    try:
        return (deployment.start_mount(name, data_directory) / "file").read_bytes() == b"data"
    except MountRefusedError:
        return False


def run_scenario(deployment):
    deployment.initialize_cluster(1, content_retention_ms=1000)
    data_path = deployment.server_directories[0] / "data"
    data_path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m,mode=0700", "tmpfs", data_path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    (deployment.start_mount("first") / "file").write_bytes(b"data")
    deployment.stop_mount("first")
    copy = deployment.root / "copy"
    subprocess.run(["cp", "-a", deployment.data_directory, copy], check=True)
    deployment.start_mount("second")
    deployment.stop_mount("second")
    if "--control" not in sys.argv:
        with open(data_path / "other", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(data_path).free - (40 << 20))
        time.sleep(2)
    result = deployment.run_cli("data-directory", "bind", copy, check=False)
    print(f"bind exited with {result.returncode}: {result.stdout}")
    results = {path.name: can_mount(deployment, f"on-{path.name}", path) for path in (copy, deployment.data_directory)}
    check_condition(any(results.values()), f"after a bind with exit code {result.returncode}, mountable: {results}")


run_reproduction(run_scenario)
