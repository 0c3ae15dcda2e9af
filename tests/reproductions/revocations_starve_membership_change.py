"""OPS-13: a change of membership makes no progress while certificates are revoked more often than once in a lease.

1. Start 4 servers, and issue 60 certificates. 2. Start `cluster drain 3`.
3. Revoke the certificates one at a time, with pauses of 0.5 s, as a script that retires compute nodes does.

Expected: the drain, which needs about 5 s, ends before the last revocation. With --control, step 3 only lists them.
"""
import subprocess
import sys
import time

from harness import CLI, check_condition, run_reproduction

CERTIFICATE_COUNT = 60


def run_scenario(deployment):
    deployment.start_cluster(4)
    directory = deployment.cluster_directory
    serials = [deployment.run_cli("certificate", "issue", "--directory", directory, "--role", "compute-node", "--name",
                                  f"node{index}", "--output", deployment.root / f"node{index}.toml").stdout.split()[2]
               for index in range(CERTIFICATE_COUNT)]
    start_time = time.monotonic()
    drain = subprocess.Popen([CLI, "cluster", "drain", "--directory", directory, "3"])
    while serials and drain.poll() is None:
        time.sleep(0.5)
        serial = serials.pop()
        arguments = ["list"] if "--control" in sys.argv else ["revoke", serial]
        deployment.run_cli("certificate", *arguments, "--directory", directory)
    assert drain.wait() == 0
    check_condition(bool(serials), f"the drain ended after {CERTIFICATE_COUNT - len(serials)} of {CERTIFICATE_COUNT} "
                                   f"commands and {time.monotonic() - start_time:.1f} s")


run_reproduction(run_scenario)
