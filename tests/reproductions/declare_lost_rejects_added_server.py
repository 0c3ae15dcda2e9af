"""With an old client.toml, `declare-lost` says that an added server does not exist.

Steps: start 3 servers, keep a copy of client.toml, and replace server 2 with server 3. Kill all servers, and start 0
and 1. With the copy, run `cluster status`, and then the `cluster declare-lost 3` that it recommends.
Expected: the declaration succeeds, and every shard serves.
With --control, the command gets the updated client.toml.
"""
import shutil
import signal
import sys

from harness import check_condition, run_reproduction, wait_until


def declare_server_lost(deployment):
    deployment.start_cluster()
    old_config_path = shutil.copy(deployment.config_path, deployment.root / "old.toml")
    directory = deployment.cluster_directory
    deployment.run_cli("cluster", "replace-server", "--directory", directory, 2, "--hosts", "127.0.0.1")
    deployment.server_directories.append(directory / "server-3")
    deployment.start_servers(3)
    deployment.run_cli("cluster", "wait", "--directory", directory)
    deployment.stop_servers(signal_number=signal.SIGKILL)
    deployment.start_servers(0, 1)
    config_path = deployment.config_path if "--control" in sys.argv else old_config_path

    def read_status():
        return deployment.run_cli("cluster", "status", "--config", config_path, check=False).stdout

    assert wait_until(lambda: "declare-lost 3" in read_status(), 20)
    print(read_status())
    result = deployment.run_cli("cluster", "declare-lost", "--config", config_path, 3, check=False)
    check_condition(result.returncode == 0 and deployment.is_serving(),
                    f"declare-lost 3 exited with {result.returncode} and printed {result.stdout.strip()!r}")


run_reproduction(declare_server_lost)
