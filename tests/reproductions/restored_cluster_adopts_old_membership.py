"""A cluster that was created for a restore takes the `membership` file of the backup's cluster for its own.

Steps: in a cluster of 3, replace servers 1 and 2, take a backup, and stop it. Create a new cluster with the backup's
--name-hash-seed, as the manual advises, restore, and create 64 files. Then move the new server 0 to a host of the old
cluster: install its server.toml in that host's directory, remove `data`, and start it. Probe 64 writes every 2 s.
Expected: that server exits ("belongs to another cluster"), or joins. The other two keep serving.
With --control, the new cluster has a random seed.
"""
import json
import shutil
import sys
import time

from harness import BASE_PORT, check_availability, create_probe_files, run_reproduction


def reuse_old_host(deployment):
    directory = deployment.cluster_directory
    deployment.start_cluster()
    deployment.run_cli("cluster", "replace-server", "--directory", directory, 1, 2, "--hosts", "127.0.0.1,127.0.0.1")
    deployment.server_directories += [directory / "server-3", directory / "server-4"]
    deployment.start_servers(3, 4)
    deployment.run_cli("cluster", "wait", "--directory", directory)
    backup_path = deployment.root / "tree.backup"
    seed = json.loads(deployment.run_cli("backup", "-q", "--json", backup_path).stdout)["name_hash_seed"]
    deployment.stop_servers()
    old_host_directory = directory.rename(deployment.root / "old") / "server-0"

    seed_options = [] if "--control" in sys.argv else ["--name-hash-seed", seed]
    deployment.run_cli("cluster", "init", "--directory", directory, "--hosts", "127.0.0.1,127.0.0.1,127.0.0.1",
                       "--base-port", BASE_PORT, *seed_options)
    del deployment.server_directories[3:]
    for path in directory.glob("server-*/server.toml"):
        path.write_text(path.read_text().replace("realtime_threads = true", "realtime_threads = false"))
    deployment.start_servers()
    deployment.wait_for_cluster()
    deployment.run_cli("restore", "-q", backup_path)
    with deployment.open_client() as client:
        inodes = create_probe_files(client)

    deployment.stop_servers(0)
    shutil.copy(directory / "server-0/server.toml", old_host_directory)
    shutil.rmtree(old_host_directory / "data")
    deployment.server_directories[0] = old_host_directory
    deployment.start_servers(0)
    time.sleep(3)
    print(f"server exits: {deployment.list_server_exits()}")
    check_availability(deployment, inodes, probe_count=8)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    deployment.stop_servers()
    deployment.server_directories[0] = directory / "server-0"
    deployment.start_servers()
    time.sleep(8)
    print("after server 0 has returned to its own directory, and all have restarted:")
    print(deployment.run_cli("cluster", "status", check=False).stdout)


run_reproduction(reuse_old_host)
