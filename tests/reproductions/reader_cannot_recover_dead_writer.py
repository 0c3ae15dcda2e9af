"""A mount whose certificate may not write a file never publishes the bytes that a dead mount left in it.

Steps: on an admin's mount A, root writes a file of mode 644, and A is killed. Stat and read the file on a mount with a
compute node's certificate, for up to 30 s.
Expected: that mount publishes the bytes, and reads them. --control gives the file to uid 1000.
"""
import os
import signal
import sys

from harness import check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
CONTENT = b"written before the crash\n"


def run_steps(deployment):
    deployment.start_cluster()
    mount_a = deployment.start_mount("a")
    config_path = deployment.root / "worker.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "compute-node",
                       "--name", "worker", "--output", config_path)
    os.environ["FIELDLOCK_CONFIG"] = str(config_path)
    mount_b = deployment.start_mount("b")
    descriptor = os.open(mount_a / "log", os.O_WRONLY | os.O_CREAT, 0o644)
    if IS_CONTROL:
        os.fchown(descriptor, 1000, 1000)
    os.write(descriptor, CONTENT)
    deployment.stop_mount("a", signal.SIGKILL)
    wait_until(lambda: (mount_b / "log").read_bytes() == CONTENT, 30)
    content = (mount_b / "log").read_bytes()
    check_condition(content == CONTENT, f"the compute node reads {content}")
    os.environ["FIELDLOCK_CONFIG"] = str(deployment.config_path)
    print("an admin's mount reads", (deployment.start_mount("c") / "log").read_bytes())


run_reproduction(run_steps)
