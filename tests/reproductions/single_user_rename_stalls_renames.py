"""On a mount for one user, a rename that waits for a paused client delays a rename between two other directories.

Steps: with a lease of 6 s, mount B caches source1/job and is paused with SIGSTOP. Through mount A, which has a user's
certificate, move source1/job to target1, which waits for B's lease. Meanwhile, move source2/job to target2.
Expected: the second rename takes at most 2 s.
With --control, mount A has the admin's certificate.
"""
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import check_condition, measure_duration_s, run_reproduction


def rename_during_blocked_rename(deployment):
    deployment.start_cluster(lease_ms=6000)
    deployment.run_cli("chmod", "777", "/")
    with deployment.open_client(uid=1000, gid=1000) as client:
        for name in ("source1/job", "target1", "source2/job", "target2"):
            client.makedirs(f"/{name}")
    mount_b = deployment.start_mount("b")
    if "--control" not in sys.argv:
        deployment.use_single_user_certificate(1000)
    mount_a = deployment.start_mount("a")
    time.sleep(1)
    for _ in range(3):
        os.stat(mount_b / "source1/job")
    deployment.mount_processes["b"].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        blocked_future = executor.submit(measure_duration_s, os.rename, mount_a / "source1/job",
                                         mount_a / "target1/job")
        time.sleep(0.5)
        unrelated_s = measure_duration_s(os.rename, mount_a / "source2/job", mount_a / "target2/job")
        check_condition(unrelated_s <= 2, f"the unrelated rename took {unrelated_s:.1f} s, "
                                          f"and the blocked one {blocked_future.result():.1f} s")


run_reproduction(rename_during_blocked_rename)
