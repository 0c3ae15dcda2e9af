"""After the upgrade, a shard does not serve if 0.1.0 left a prepared split with very many results.

1. Start 3 servers of release 0.1.0, with a lease of 6 s. Stop server 1, so that one server leads two adjacent shards.
2. 8,800 sessions each send 1,000 chmod calls to a file of the first shard, and close. Create 1,100 files in its
   directory: the split logs all stored results as one entry, and does not finish.
3. Stop all servers, and start all three with the new release.

Expected: within 60 s every shard serves, and all 64 probe files are writable.
With --control, step 2 creates 100 files, so nothing splits.
"""
import harness
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from harness import PREFIX, check_condition, count_successes, run_reproduction, wait_until

PREVIOUS_PREFIX = Path(os.environ["FIELDLOCK_PREVIOUS_PREFIX"])
SESSION_PROGRAM = """
import sys, fieldlock
for _ in range(int(sys.argv[2])):
    with fieldlock.Client(uid=0, gid=0) as client:
        client.chmod_many([sys.argv[1]] * 1000, 0o644)
"""
CREATE_PROGRAM = """
import sys, fieldlock
client = fieldlock.Client(uid=0, gid=0, timeout=25)
try:
    for index in range(int(sys.argv[2])):
        client.create(f"{sys.argv[1]}/{index}")
except OSError as error:
    print("create", index, "failed:", error)
"""


def select_release(prefix):
    harness.PREFIX, harness.CLI = prefix, prefix / "bin/fieldlock"


def start_old_program(program, *arguments):
    return subprocess.Popen([sys.executable, "-Bc", program, *map(str, arguments)],
                            env={**os.environ, "PYTHONPATH": str(PREVIOUS_PREFIX / "lib/python3/dist-packages")})


def locate_directories(deployment):
    """Returns the path and the leader of one probe directory for each shard that has one."""
    def run_json(command, path):
        return json.loads(deployment.run_cli(command, "--json", "--uid", 0, path).stdout)

    return {int(run_json("stat", path)["inode"]) >> 52: (path, run_json("locate", path)["server"])
            for path in (f"/d{index}" for index in range(64))}


def upgrade_with_oversized_entry(deployment):
    select_release(PREVIOUS_PREFIX)
    deployment.initialize_cluster()
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text(re.sub(r"(?m)^lease_ms = .*", "lease_ms = 6000", path.read_text()))
    deployment.start_servers()
    deployment.wait_for_cluster()
    start_old_program("import fieldlock\nclient = fieldlock.Client(uid=0, gid=0)\n"
                      "for index in range(64): client.create((client.mkdir(f'/d{index}'), 'f'))").wait()
    deployment.stop_servers(1)
    time.sleep(4)
    directories = locate_directories(deployment)
    path = next(path for shard, (path, server_id) in directories.items()
                if shard and directories.get(shard + 1, (None, None))[1] == server_id)
    for process in [start_old_program(SESSION_PROGRAM, f"{path}/f", 2200) for _ in range(4)]:
        process.wait()
    start_old_program(CREATE_PROGRAM, path, 100 if "--control" in sys.argv else 1100).wait()
    time.sleep(3)
    deployment.stop_servers()
    select_release(PREFIX)
    deployment.start_servers()

    def count_writable_files():
        with deployment.open_client(timeout=3) as client:
            return count_successes(client.chmod_many([f"/d{index}/f" for index in range(64)], 0o600))

    wait_until(lambda: count_writable_files() == 64, 60)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    writable_count = count_writable_files()
    check_condition(writable_count == 64, f"{writable_count} of 64 files are writable")


run_reproduction(upgrade_with_oversized_entry, max_resident_mib=7000, timeout_s=1000)
