"""`certificate issue` fails with ENOENT when several run at once, each for its own name and output file.

Steps: initialize a cluster directory. Issue 300 compute-node certificates with 4 commands at a time, as `xargs -P` or
a configuration manager does. Then list the certificates.
Expected: every command succeeds. With --control, the commands run one at a time.
"""
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import check_condition, run_reproduction

CERTIFICATE_COUNT = 300


def run_scenario(deployment):
    deployment.initialize_cluster()
    directory = deployment.cluster_directory

    def issue_certificate(index):
        return deployment.run_cli("certificate", "issue", "--directory", directory, "--role", "compute-node", "--name",
                                  f"node{index}", "--output", deployment.root / f"node{index}.toml", check=False)

    with ThreadPoolExecutor(1 if "--control" in sys.argv else 4) as executor:
        results = list(executor.map(issue_certificate, range(CERTIFICATE_COUNT)))
    errors = [result.stdout.strip() for result in results if result.returncode]
    check_condition(not errors, f"{len(errors)} of {CERTIFICATE_COUNT} commands failed: {errors[:1]}")
    listing = deployment.run_cli("certificate", "list", "--directory", directory, check=False)
    check_condition(listing.returncode == 0, f"`certificate list` exited with {listing.returncode}")


run_reproduction(run_scenario)
