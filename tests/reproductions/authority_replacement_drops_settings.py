"""The steps of security.md that replace the authority discard the cluster's failure tolerance and base port.

1. Create 3 servers with --failure-tolerance 0 and --base-port 12000.
2. Replace the authority by the steps of the manual.
3. Add a server.

Expected: the tolerance stays 0, and the new server listens on the base port + 9.
With --control, step 2 is omitted.
"""
import json
import re
import sys

from harness import BASE_PORT, check_condition, run_reproduction


def replace_authority(deployment, directory):
    deployment.run_cli("cluster", "stop", "--directory", directory)
    deployment.run_cli("cluster", "init", "--directory", deployment.root / "other", "--hosts", "127.0.0.1")
    setting_pattern = re.compile(r"^(?:base_port|failure_tolerance) = .*\n", re.MULTILINE)
    path = directory / "authority.toml"
    path.write_text("".join(setting_pattern.findall(path.read_text())) +
                    setting_pattern.sub("", (deployment.root / "other/authority.toml").read_text()))
    deployment.run_cli("certificate", "renew", "--directory", directory, 0, 1, 2)
    deployment.run_cli("certificate", "issue", "--directory", directory, "--role", "admin", "--name", "admin",
                       "--output", deployment.root / "admin.toml")
    (deployment.root / "admin.toml").rename(deployment.config_path)
    deployment.run_cli("cluster", "start", "--directory", directory)


def run_scenario(deployment):
    directory = deployment.cluster_directory
    deployment.run_cli("cluster", "init", "--directory", directory, "--hosts", "127.0.0.1,127.0.0.1,127.0.0.1",
                       "--base-port", BASE_PORT, "--failure-tolerance", 0)
    for path in directory.glob("server-*/server.toml"):
        path.write_text(path.read_text().replace("realtime_threads = true", "realtime_threads = false"))
    try:
        deployment.run_cli("cluster", "start", "--directory", directory)
        if "--control" not in sys.argv:
            replace_authority(deployment, directory)
        deployment.run_cli("cluster", "add-server", "--directory", directory)
        tolerance = json.loads(deployment.run_cli("cluster", "status", "--json").stdout)["failure_tolerance"]
        check_condition(tolerance == 0, f"failure_tolerance is {tolerance}")
        config_text = (directory / "server-3/server.toml").read_text()
        port = int(re.search(r'client_listen_address = ".*:(\d+)"', config_text)[1])
        check_condition(port == BASE_PORT + 9, f"server 3 has port {port}")
    finally:
        deployment.run_cli("cluster", "stop", "--directory", directory)


run_reproduction(run_scenario)
