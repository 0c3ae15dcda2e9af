"""After a pause beyond the retention, an open file that another mount has rewritten and removed has its old bytes.

Steps: mount A opens three files and is paused. Mount B rewrites one. A library client truncates the second, and
removes all three. A resumes once the servers have erased them, and reads.
Expected: each file has the bytes of its removal, or gives ESTALE.
--control resumes A before the removal.
"""
import os
import signal
import sys

from harness import capture_result, check_condition, get_inode, run_reproduction, wait_until

FINAL_CONTENTS = {"unchanged": b"old bytes", "rewritten": b"new", "truncated": b"old"}
IS_CONTROL = "--control" in sys.argv


def run_steps(deployment):
    deployment.start_cluster(content_retention_ms=1000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for name in FINAL_CONTENTS:
        (mount_b / name).write_bytes(b"old bytes")
    client = deployment.open_client()
    descriptors = {name: os.open(mount_a / name, os.O_RDONLY) for name in FINAL_CONTENTS}
    inodes = [get_inode(os.fstat(descriptor)) for descriptor in descriptors.values()]
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    (mount_b / "rewritten").write_bytes(b"new")
    client.truncate("/truncated", 3)
    if IS_CONTROL:
        deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    for name in FINAL_CONTENTS:
        client.unlink(f"/{name}")
    assert IS_CONTROL or wait_until(lambda: deployment.count_inodes(*inodes) == 0, 120)
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    for name, expected in FINAL_CONTENTS.items():
        content = capture_result(os.pread, descriptors[name], 100, 0)
        check_condition(content == expected or (content == "ESTALE" and not IS_CONTROL), f"{name}: A read {content}")


run_reproduction(run_steps)
