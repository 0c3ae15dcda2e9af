"""The invalidation of a removed file's cached name hits a directory that has taken the name meanwhile.

The mounts run as on a kernel without FUSE_NOTIFY_PRUNE.

Steps: mount A has cached the file "result". An unlink in that directory waits for a paused mount's lease, and a rename
of the directory "work" to "result" on A queues behind it. A library client removes the file "result". The rename then
succeeds. "work" is the working directory of a process, and has a tmpfs beneath it.
Expected: the tmpfs is still mounted, and getcwd gives the new path. With --control, A has not cached "result".
"""
import os
import signal
import subprocess
import sys
import time

from cached_name_keeps_removed_contents import disable_prune
from harness import MissedRaceError, capture_result, check_condition, run_reproduction, start_process


def run_steps(deployment):
    deployment.start_cluster(lease_ms=8000, content_retention_ms=2000)
    disable_prune(deployment)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    mount_c = deployment.start_mount("c")
    (mount_c / "result").write_bytes(b"old result")
    if "--control" not in sys.argv:
        os.stat(mount_a / "result")
    (mount_a / "work/scratch").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_a / "work/scratch"], check=True)
    (mount_a / "work/scratch/file").write_bytes(b"scratch")
    os.chdir(mount_a / "work")
    deployment.run_cli("create", "/held")
    os.stat(mount_b / "held")
    deployment.mount_processes["b"].send_signal(signal.SIGSTOP)
    wait_for_unlink = start_process(os.unlink, mount_a / "held")
    time.sleep(1)
    wait_for_rename = start_process(capture_result, os.rename, mount_a / "work", mount_a / "result")
    time.sleep(1)
    deployment.run_cli("unlink", "/result")
    wait_for_unlink()
    if error_name := wait_for_rename():
        raise MissedRaceError(f"the rename gave {error_name}")
    time.sleep(2)
    path = capture_result(os.getcwd)
    check_condition(path == str(mount_a / "result"), f"getcwd gives {path}")
    content = capture_result((mount_a / "result/scratch/file").read_bytes)
    check_condition(content == b"scratch", f"a read of the file on the tmpfs gives {content}")


run_reproduction(run_steps)
