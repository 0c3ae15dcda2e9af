"""A server's only process exits as superseded, after the documented restart with empty shards.

1. Grow a cluster from 1 to 2 servers, which have a failure tolerance of 0.
2. Server 1 loses data/. Continue as "Damaged data" in guide/operations.md says: delete data/rebuilding and restart it.
3. Once every shard serves, add a third server.

Expected: the change completes, and no server exits. With --control, server 1 is restarted with its data.
"""
import shutil
import subprocess
import sys

from harness import CLI, check_condition, run_reproduction, wait_until


def add_server(deployment):
    """Returns whether the change completed before any server exited."""
    directory, server_id = deployment.cluster_directory, len(deployment.server_directories)
    deployment.run_cli("cluster", "add-server", "--directory", directory, "--hosts", "127.0.0.1")
    deployment.server_directories.append(directory / f"server-{server_id}")
    deployment.start_servers(server_id)
    command = subprocess.Popen([CLI, "cluster", "wait", "--directory", directory])
    wait_until(lambda: command.poll() is not None or deployment.list_server_exits(), 90)
    return command.poll() == 0


def grow_after_data_loss(deployment):
    deployment.start_cluster(1)
    assert add_server(deployment)
    deployment.stop_servers(1)
    if "--control" not in sys.argv:
        data_directory = deployment.server_directories[1] / "data"
        shutil.rmtree(data_directory)
        deployment.start_servers(1)
        wait_until((data_directory / "identity").exists, 30)
        deployment.stop_servers(1)
        (data_directory / "rebuilding").unlink(missing_ok=True)
    deployment.start_servers(1)
    deployment.wait_for_cluster()
    is_complete = add_server(deployment)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    check_condition(is_complete, f"the change completed: {is_complete}; exits: {deployment.list_server_exits()}")


run_reproduction(grow_after_data_loss)
