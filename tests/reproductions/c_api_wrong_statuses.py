"""Two C calls that can never succeed report `unknown` or `retry`.

Steps: (1) call fieldlock_mknod with the type -1. (2) Call fieldlock_find_file_lock_conflict with a revoked certificate.
With --control, the type is 99, and the second call is fieldlock_set_file_lock.
Expected: (1) EINVAL, (2) EACCES.
"""
import re
import subprocess
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def check_statuses(deployment):
    program = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    output = subprocess.check_output([program, deployment.config_path, "99" if IS_CONTROL else "-1"], text=True)
    check_condition(output.startswith("EINVAL"), f"mknod gave {output}")
    config_path = deployment.root / "revoked.toml"
    issued = deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role",
                                "compute-node", "--name", "node", "--output", config_path).stdout
    deployment.run_cli("certificate", "revoke", "--directory", deployment.cluster_directory,
                       re.search(r"\b[0-9a-f]{16}\b", issued)[0])
    output = subprocess.check_output([program, config_path, "set_lock" if IS_CONTROL else "find_conflict"], text=True)
    check_condition(output.startswith("EACCES"), f"the file lock call gave {output}")


run_reproduction(check_statuses)
