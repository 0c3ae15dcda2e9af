"""`cluster upgrade` makes creates fail with ENOSPC if one server is low on disk space.

Steps: put the data of one of three servers on a tmpfs, and fill it until `cluster status` calls that server low.
Creates still succeed. Run `cluster upgrade`, with a restart command that takes 4 s, while a client creates files.
Expected: the upgrade refuses to begin, or no create fails.
With --control, the tmpfs is not filled.
"""
import collections
import itertools
import json
import os
import shutil
import subprocess
import sys
import time

from harness import PREFIX, capture_result, check_condition, run_reproduction, start_process, wait_until


def create_files(deployment, stop_path):
    results = collections.Counter()
    with deployment.open_client() as client:
        for index in itertools.count():
            if stop_path.exists():
                return dict(results)
            result = capture_result(client.create, f"/d{index % 16}/{stop_path.name}-{index}")
            results["ok" if isinstance(result, int) else result] += 1
            time.sleep(0.002)


def run_beside_creates(deployment, name, function):
    wait_for_results = start_process(create_files, deployment, deployment.root / name)
    time.sleep(1)
    result = function()
    (deployment.root / name).touch()
    return result, wait_for_results()


def upgrade_beside_low_disk(deployment):
    deployment.initialize_cluster()
    disk = deployment.server_directories[2] / "data"
    disk.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=768m,mode=0700", "tmpfs", disk], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    deployment.run_cli("mkdir", "-pq", *(f"/d{index}" for index in range(16)))
    if "--control" not in sys.argv:
        with open(disk / "other-program", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - (120 << 20))
        if not wait_until(lambda: json.loads(deployment.run_cli("cluster", "status", "--json").stdout)
                          ["servers"][2]["is_disk_low"], 20):
            raise RuntimeError("server 2 is not low on disk space")
    _, results = run_beside_creates(deployment, "before", lambda: time.sleep(2))
    # While the host stalls one of the two servers with space, ENOSPC is the right answer.
    if "ok" not in results:
        raise RuntimeError(f"creates before the upgrade returned {results}")
    restart_command = (f'cd "{deployment.cluster_directory}/server-$FIELDLOCK_SERVER_ID" && kill "$(cat pid)" && sleep '
                       '4 && '
                       f'("{PREFIX}/bin/fieldlockd" --config server.toml >> server.log 2>&1 &)')
    upgrade, results = run_beside_creates(deployment, "during", lambda: deployment.run_cli(
        "cluster", "upgrade", "--directory", deployment.cluster_directory, "--restart-command", restart_command,
        check=False))
    is_refused = "disk space is low on server" in upgrade.stdout and not deployment.list_server_exits()
    check_condition(is_refused or (upgrade.returncode == 0 and set(results) == {"ok"}),
                    f"the upgrade exited with {upgrade.returncode}; creates returned {results}: {upgrade.stdout}")


run_reproduction(upgrade_beside_low_disk)
