"""A cluster that release 0.2.0 initialized but never started does not serve.

Steps: initialize a cluster, and delete the files `first-start`, which 0.2.0 did not write. Run `cluster start`.
Expected: it succeeds. With --control, the files `first-start` stay.
"""
import sys

from harness import check_condition, run_reproduction


def start_old_cluster(deployment):
    deployment.initialize_cluster()
    for directory in [] if "--control" in sys.argv else deployment.server_directories:
        (directory / "first-start").unlink()
    directory_option = ("--directory", deployment.cluster_directory)
    try:
        result = deployment.run_cli("cluster", "start", *directory_option, check=False)
        check_condition(result.returncode == 0, f"the start exited with {result.returncode}: {result.stdout}")
    finally:
        deployment.run_cli("cluster", "stop", *directory_option, check=False)


run_reproduction(start_old_cluster)
