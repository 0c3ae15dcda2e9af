"""After the mount point's path changes, a directory that another mount moves gives ESTALE without recovery.

Steps: start mount A on staging/a, and rename the local directory staging to final (a `mount --move` has the same
effect). List /running/job through final/a. Mount B renames that directory to /done/job. For 5 s, list /done/job through
final/a, by its absolute path, once a second.
Expected: each listing succeeds.
--control: the mount point keeps its path.
"""
import os
import sys
import time

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def list_moved_directory(deployment):
    deployment.start_cluster()
    mount_b = deployment.start_mount("b")
    (deployment.root / "staging").mkdir()
    mount_a = deployment.start_mount("staging/a")
    if not IS_CONTROL:
        mount_a = (deployment.root / "staging").rename(deployment.root / "final") / "a"
    (mount_b / "running/job").mkdir(parents=True)
    (mount_b / "done").mkdir()
    os.listdir(mount_a / "running/job")
    os.rename(mount_b / "running/job", mount_b / "done/job")
    results = []
    for _ in range(5):
        results.append(capture_result(os.listdir, mount_a / "done/job"))
        time.sleep(1)
    check_condition(results == [[]] * 5, f"listings of the moved directory, once a second: {results}")


run_reproduction(list_moved_directory)
