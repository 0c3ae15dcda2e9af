"""A server without any link to its peers is `up`, so `cluster upgrade` begins and stops the writes.

Steps: start 3 servers. Drop all packets between server 2 and its peers; its client port still works. Write for 10 s,
and read `cluster status`. Run `cluster upgrade`, and probe 64 writes every 2 s for 30 s.
Expected: the command refuses to begin, or the writes continue.
With --control, the client port of server 2 is cut off too.
"""
import json
import subprocess
import sys
import time

from harness import (BASE_PORT, CLI, PREFIX, check_availability, check_condition, count_successes,
                     create_probe_files, run_reproduction)

# Only server 2 has this gid, by which the firewall finds its outgoing connections.
SERVER_GID = 54321


def cut_off_server():
    ports = f"{BASE_PORT + 7}, {BASE_PORT + 6}" if "--control" in sys.argv else f"{BASE_PORT + 7}"
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""
        table inet partition {{
            chain output {{
                type filter hook output priority 0;
                tcp dport {{ {ports} }} drop
                tcp sport {{ {ports} }} drop
                meta skgid {SERVER_GID} tcp dport {{ {BASE_PORT + 1}, {BASE_PORT + 4} }} drop
            }}
        }}""")


def upgrade_cluster(deployment):
    deployment.initialize_cluster()
    deployment.start_servers(0, 1)
    subprocess.Popen([PREFIX / "bin/fieldlockd", "--config", deployment.server_directories[2] / "server.toml"],
                     group=SERVER_GID, stderr=subprocess.DEVNULL)
    deployment.wait_for_cluster()
    # When its input closes, this process stops the servers that the upgrade has launched in sessions of their own.
    cleanup_process = subprocess.Popen(
        ["sh", "-c", 'read line; "$0" cluster stop --directory "$1" >/dev/null', CLI, deployment.cluster_directory],
        stdin=subprocess.PIPE, start_new_session=True)
    client = deployment.open_client(timeout=10)
    inodes = create_probe_files(client)
    cut_off_server()
    for index in range(20):
        success_count = count_successes(client.chmod_many(inodes, 0o600 + index))
        time.sleep(0.5)
    assert success_count == len(inodes), "the cluster must serve before the upgrade"
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    status = json.loads(deployment.run_cli("cluster", "status", "--json", check=False).stdout)
    print(f"server 2 is {status['servers'][2]['state']}, and failed_links is {status['failed_links']}")
    check_condition(not status["awaited_servers"], f"awaited_servers is {status['awaited_servers']}")
    upgrade = subprocess.Popen([CLI, "cluster", "upgrade", "--directory", deployment.cluster_directory],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    check_availability(deployment, inodes)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    exit_code = upgrade.poll()
    upgrade.kill()
    print(f"the exit code of the upgrade is {exit_code}; its output is {upgrade.communicate()[0]!r}")
    cleanup_process.communicate()


run_reproduction(upgrade_cluster)
