"""After a shard has become empty, an unlink or rename of a name whose inode it held must not abort a server.

1. A cluster has 3 servers and failure_tolerance 0. Files are created in 24 directories, and renamed into /.
2. Server 1 restarts with an empty data directory, and the operator accepts the loss by deleting data/rebuilding.
   So its shards are empty, and names in / lack their inodes.
3. One such name is unlinked (with --rename: renamed). A server that exited is started again, twice.

Expected: any result, and no server exits. With --control, server 1 keeps its data.
"""
import re
import shutil
import sys
import time

from harness import capture_result, check_condition, run_reproduction, wait_until


def run_scenario(deployment):
    run_cli = deployment.run_cli
    deployment.run_cli = lambda *arguments, **options: run_cli(
        *arguments, *(("--failure-tolerance", 0) if arguments[:2] == ("cluster", "init") else ()), **options)
    deployment.start_cluster()
    with deployment.open_client() as client:
        for index in range(24):
            client.create((client.mkdir(f"/d{index}"), "f"))
            client.rename(f"/d{index}/f", f"/f{index}")
        inodes = [client.stat(f"/f{index}").st_ino for index in range(24)]
    time.sleep(1)
    deployment.stop_servers(1)
    if "--control" not in sys.argv:
        shutil.rmtree(deployment.server_directories[1] / "data")
        deployment.start_servers(1)
        marker_path = deployment.server_directories[1] / "data/rebuilding"
        wait_until(lambda: marker_path.exists() and re.search(
            r"(?m)^ +1 .* (up|catching_up) ", deployment.run_cli("cluster", "status", check=False).stdout), 30)
        deployment.stop_servers(1)
        marker_path.unlink(missing_ok=True)
    deployment.start_servers(1)
    deployment.wait_for_cluster()
    name = next(f"/f{index}" for index, inode in enumerate(inodes) if (inode >> 52) % 3 == 1)
    with deployment.open_client(timeout=5) as client:
        print("the call returned", capture_result(client.rename, name, "/new") if "--rename" in sys.argv
              else capture_result(client.unlink, name))
    for restart_count in range(3):
        time.sleep(5)
        exits = deployment.list_server_exits()
        check_condition(not exits, f"after {restart_count} restarts, the exits are {exits}")
        for server_id, process in list(deployment.server_processes.items()):
            if process.poll() is not None:
                deployment.start_servers(server_id)


run_reproduction(run_scenario)
