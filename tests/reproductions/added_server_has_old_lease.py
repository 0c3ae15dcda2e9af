"""After a change of `lease_ms` on the hosts, `add-server` writes the old value, and the new server cannot join.

1. Copy the directories of 3 servers to their hosts, as operations.md does, and start them.
2. Stop all for one lease, set `lease_ms` to 3000 on each host, and start them.
3. Run `cluster add-server --hosts`, and copy and start the new server.

Expected: the change of membership completes within 30 s. With --control, `lease_ms` stays 1500.
"""
import re
import shutil
import sys
import time

from harness import check_condition, run_reproduction, wait_until


def run_scenario(deployment):
    def copy_to_host(server_id):
        name = f"server-{server_id}"
        return shutil.copytree(deployment.cluster_directory / name, deployment.root / "hosts" / name)

    def get_status():
        return deployment.run_cli("cluster", "status", check=False).stdout

    deployment.initialize_cluster()
    deployment.server_directories = [copy_to_host(server_id) for server_id in range(3)]
    deployment.start_servers()
    deployment.wait_for_cluster()
    deployment.stop_servers()
    time.sleep(3.5)
    for directory in deployment.server_directories * ("--control" not in sys.argv):
        path = directory / "server.toml"
        path.write_text(path.read_text().replace("lease_ms = 1500", "lease_ms = 3000"))
    deployment.start_servers()
    deployment.wait_for_cluster()
    deployment.run_cli("cluster", "add-server", "--directory", deployment.cluster_directory, "--hosts", "127.0.0.1")
    deployment.server_directories.append(copy_to_host(3))
    deployment.start_servers(3)
    has_joined = wait_until(lambda: re.search(r"(?m)^ +3 +\S+ +up +[1-9]", get_status()), 30)
    print(get_status(), (deployment.server_directories[3] / "server.log").read_text()[-700:])
    check_condition(has_joined, f"server 3 leads shards: {has_joined}")


run_reproduction(run_scenario)
