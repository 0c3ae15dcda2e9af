"""After a pause beyond the retention, an open file that another mount has rewritten and removed has its old bytes.

Steps: mount A opens three files and is paused. Mount B rewrites one, and is paused. A library client truncates the
second, and removes all three. B resumes, and deletes their contents. A resumes and reads.
Expected: the unchanged file has its bytes. The others have those of their removal, or give EIO.
--control resumes A before the removal.
"""
import os
import signal
import sys

from harness import capture_result, check_condition, run_reproduction, wait_until

FINAL_CONTENTS = {"unchanged": b"old bytes", "rewritten": b"new", "truncated": b"old"}
IS_CONTROL = "--control" in sys.argv


def run_steps(deployment):
    deployment.start_cluster(content_retention_ms=1000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for name in FINAL_CONTENTS:
        (mount_b / name).write_bytes(b"old bytes")
    client = deployment.open_client()
    descriptors = {name: os.open(mount_a / name, os.O_RDONLY) for name in FINAL_CONTENTS}
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    (mount_b / "rewritten").write_bytes(b"new")
    # No mount may trim the truncated file before its removal.
    deployment.mount_processes["b"].send_signal(signal.SIGSTOP)
    client.truncate("/truncated", 3)
    if IS_CONTROL:
        deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    for name in FINAL_CONTENTS:
        client.unlink(f"/{name}")
    deployment.mount_processes["b"].send_signal(signal.SIGCONT)
    # The deletion of a later file's contents follows the erasure of the earlier records.
    for _ in range(0 if IS_CONTROL else 2):
        (mount_b / "later").write_bytes(b"later")
        (mount_b / "later").unlink()
        assert wait_until(lambda: not list(deployment.data_directory.glob("[0-9]*/*")), 120)
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    for name, expected in FINAL_CONTENTS.items():
        content = capture_result(os.pread, descriptors[name], 100, 0)
        check_condition(content == expected or (content == "EIO" and name != "unchanged"), f"{name}: A read {content}")


run_reproduction(run_steps)
