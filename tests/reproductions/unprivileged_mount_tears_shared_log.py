"""A mount without CAP_DAC_READ_SEARCH cannot open its own inodes, and so cannot hand a file to another mount.

Steps: two such mounts append to one log in turn, also after its name is removed.
Expected: the log has all records in order, and the mount's root lists only the files of the cluster.
"""
import os

from harness import Deployment, check_condition, run_reproduction


def run_steps(deployment: Deployment) -> None:
    deployment.start_cluster()
    deployment.drop_search_capability()
    mounts = [deployment.start_mount(name) for name in "ab"]
    descriptors = [os.open(mount / "log", os.O_RDWR | os.O_CREAT | os.O_APPEND) for mount in mounts]
    records = [b"record %d\n" % index for index in range(20)]
    for index, record in enumerate(records):
        if index == 10:
            names = os.listdir(mounts[0])
            check_condition(names == ["log"], f"the root lists {names}")
            os.unlink(mounts[0] / "log")
        os.write(descriptors[index % 2], record)
    for descriptor in descriptors:
        text = os.pread(descriptor, os.fstat(descriptor).st_size + 1, 0)
        check_condition(text == b"".join(records), f"the log has {text!r}")


run_reproduction(run_steps)
