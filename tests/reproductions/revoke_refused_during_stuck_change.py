"""No certificate can be revoked while a change of membership is stuck after its learning phase.

1. Start 5 servers with failure tolerance 1, and issue a single-user certificate. Run `cluster drain 4`.
2. When the joint phase has begun, kill servers 2 and 3. Some shards lose their quorum, so the change waits.
   The membership group keeps its quorum. 3. Revoke the certificate.

Expected: the revocation succeeds, and the user's calls give EACCES.
With --control, the same servers are killed after the drain is complete. With --learning, the change is an add-server
whose server never starts.
"""
import json
import re
import signal
import subprocess
import sys
import time

from harness import BASE_PORT, CLI, check_condition, count_successes, fieldlock, run_reproduction, wait_until

KILLED_SERVER_IDS = (2, 3)  # The voters of the membership group change from 0, 1, 2 to 0, 1, 3.


def read_membership_version(deployment):
    return json.loads(deployment.run_cli("cluster", "status", "--json", check=False).stdout)["membership_version"]


def revoke_during_change(deployment):
    directory = deployment.cluster_directory
    deployment.server_directories = [directory / f"server-{index}" for index in range(5)]
    deployment.run_cli("cluster", "init", "--directory", directory, "--hosts", ",".join(["127.0.0.1"] * 5),
                       "--base-port", BASE_PORT, "--failure-tolerance", 1)
    for path in directory.glob("server-*/server.toml"):
        path.write_text("realtime_threads = false\n" + re.sub(r"(?m)^realtime_threads .*\n", "", path.read_text()))
    deployment.start_servers()
    deployment.wait_for_cluster()
    user_config_path = deployment.root / "user.toml"
    serial = deployment.run_cli("certificate", "issue", "--directory", directory, "--role", "single-user", "--name",
                                "user",
                                "--uid", 1000, "--gid", 1000, "--output", user_config_path).stdout.split()[2]
    with deployment.open_client() as admin:
        directories = [admin.mkdir(f"/d{index}", 0o777) for index in range(32)]
    if "--learning" in sys.argv:
        deployment.run_cli("cluster", "add-server", "--directory", directory, "--hosts", "127.0.0.1")
    else:
        drain = subprocess.Popen([CLI, "cluster", "drain", "--directory", directory, "4"], stdout=subprocess.DEVNULL)
        assert wait_until(lambda: read_membership_version(deployment) >= 2, 30)
        drain.wait() if "--control" in sys.argv else drain.kill()
        deployment.stop_servers(*KILLED_SERVER_IDS, signal_number=signal.SIGKILL)
    time.sleep(4)
    print(f"membership version {read_membership_version(deployment)}:",
          deployment.run_cli("cluster", "status", check=False).stdout.split("\n\n")[-1])
    result = deployment.run_cli("certificate", "revoke", "--directory", directory, serial, check=False)
    check_condition(result.returncode == 0, f"revoke exited with {result.returncode}: {result.stdout.strip()}")
    with fieldlock.Client(str(user_config_path), timeout=4) as user:
        created_count = count_successes(user.create_many((inode, "f") for inode in directories))
    check_condition(not created_count, f"the user then created {created_count} of 32 files")


run_reproduction(revoke_during_change)
