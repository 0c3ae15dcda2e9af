"""After a leader fails, a write behind a dead client's lock waits for two leases in series.

1. Start 3 servers with a lease of 4 s. A process takes an exclusive lock on a file's ownership, reads it, and is
killed.
2. Kill the leader of the file's shard, which is also the holder's session server, and chmod the file.

Expected: the chmod takes under 1.75 leases: one election (0.3 L), and one lease for the grants and the lock together.
With --control, no server is killed. With --no-lock, the holder only reads.
"""
import json
import multiprocessing
import os
import re
import shutil
import signal
import sys
import time
from pathlib import Path

from harness import BASE_PORT, check_condition, fieldlock, measure_duration_s, run_reproduction

LEASE_S = int(os.environ.get("LEASE_MS", "4000")) / 1000


def replace_addresses(path, key, ports):
    addresses = ", ".join(f'"127.0.0.1:{port}"' for port in ports)
    path.write_text(re.sub(rf"(?ms)^{key} = \[.*?\]", f"{key} = [{addresses}]", path.read_text()))


def set_lease(deployment, lease_ms):
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text(re.sub(r"(?m)^lease_ms = .*", f"lease_ms = {lease_ms}", path.read_text()))


def find_server(deployment, path):
    """Returns the id of the server that leads the shard of the inode at path."""
    return json.loads(deployment.run_cli("locate", "--json", "--uid", 0, path).stdout)["server"]


def lock_and_die(config_path):
    client = fieldlock.Client(str(config_path), uid=0, gid=0)
    lock = client.lock("/file", fieldlock.Groups.OWNERSHIP)
    if "--no-lock" not in sys.argv:
        lock.__enter__()
    client.stat("/file")
    os.kill(os.getpid(), signal.SIGKILL)


def write_behind_dead_holder(deployment):
    deployment.initialize_cluster()
    set_lease(deployment, int(LEASE_S * 1000))
    deployment.start_servers()
    deployment.wait_for_cluster()
    deployment.run_cli("create", "--uid", 0, "/file")
    time.sleep(LEASE_S + 1)
    leader_id = find_server(deployment, "/file")
    holder_config_path = Path(shutil.copy(deployment.config_path, deployment.root / "holder.toml"))
    replace_addresses(holder_config_path, "servers",
                      [BASE_PORT + (3 * index if index == leader_id else 9) for index in range(3)])
    holder = multiprocessing.get_context("fork").Process(target=lock_and_die, args=(holder_config_path,))
    holder.start()
    holder.join()
    assert holder.exitcode == -signal.SIGKILL
    if "--control" not in sys.argv:
        deployment.stop_servers(leader_id, signal_number=signal.SIGKILL)
    with deployment.open_client() as client:
        duration_s = measure_duration_s(client.chmod, "/file", 0o600)
    check_condition(duration_s < 1.75 * LEASE_S,
                    f"the chmod took {duration_s:.2f} s, {duration_s / LEASE_S:.2f} leases")


run_reproduction(write_behind_dead_holder)
