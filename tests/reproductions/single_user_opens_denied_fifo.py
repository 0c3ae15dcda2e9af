"""A mount for one user does not check the opening of a FIFO.

Steps: root on mount B makes a FIFO of mode 0600. Uid 1000 opens it on mount A, which has that user's certificate.
Expected: EACCES. With --control, A has the admin's certificate.
"""
import os
import sys

from harness import check_condition, run_as_user, run_reproduction


def open_fifo(deployment):
    deployment.start_cluster()
    os.mkfifo(deployment.start_mount("b") / "fifo", 0o600)
    if "--control" not in sys.argv:
        deployment.use_single_user_certificate(1000)
    result = run_as_user(1000, os.open, deployment.start_mount("a") / "fifo", os.O_RDWR)
    check_condition(result == "EACCES", f"the open returned {result}")


run_reproduction(open_fifo)
