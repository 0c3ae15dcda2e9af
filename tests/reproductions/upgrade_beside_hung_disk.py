"""`cluster upgrade` begins beside a server whose disk hangs, and stops all writes of a serving cluster.

Steps: start 3 servers; the data/ of server 2 is on an ext4 loop device. Freeze that file system (fsfreeze), and write
for 10 s. Run `cluster upgrade`, and probe 64 writes every 2 s for 30 s.
Expected: the command refuses to begin, or the writes continue.
With --control, server 2 is paused instead.
"""
import signal
import subprocess
import sys
import time

from harness import CLI, check_availability, count_successes, create_probe_files, run_reproduction


def upgrade_cluster(deployment):
    deployment.initialize_cluster()
    data_path, image_path = deployment.server_directories[2] / "data", deployment.root / "disk.img"
    data_path.mkdir(exist_ok=True)
    subprocess.run(["truncate", "-s", "2G", image_path], check=True)
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, data_path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    client = deployment.open_client(timeout=5)
    inodes = create_probe_files(client)
    # When its input closes, even if the scenario is killed, this process thaws the file system and stops the servers
    # that the upgrade has launched in sessions of their own.
    cleanup_process = subprocess.Popen(
        ["sh", "-c", 'read line; fsfreeze -u "$0" 2>/dev/null; "$1" cluster stop --directory "$2" >/dev/null',
         data_path, CLI, deployment.cluster_directory], stdin=subprocess.PIPE, start_new_session=True)
    if "--control" in sys.argv:
        deployment.server_processes[2].send_signal(signal.SIGSTOP)
    else:
        subprocess.run(["fsfreeze", "-f", data_path], check=True)
    for index in range(20):
        success_count = count_successes(client.chmod_many(inodes, 0o600 + index))
        time.sleep(0.5)
    assert success_count == len(inodes), "the cluster must serve before the upgrade"
    upgrade = subprocess.Popen([CLI, "cluster", "upgrade", "--directory", deployment.cluster_directory],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    check_availability(deployment, inodes)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    exit_code = upgrade.poll()
    upgrade.kill()
    print(f"the exit code of the upgrade is {exit_code}; its output is {upgrade.communicate()[0]!r}")
    cleanup_process.communicate()


run_reproduction(upgrade_cluster)
