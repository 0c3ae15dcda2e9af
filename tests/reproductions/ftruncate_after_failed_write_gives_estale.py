"""For a caller that the mount cannot trace, the first ftruncate after a failed write fails with ESTALE.

Steps: run the mount without CAP_SYS_PTRACE, as in a container, with the data directory on a tmpfs of 4 MiB.
Write until ENOSPC, and cut the file back with ftruncate.
Expected: ftruncate succeeds. limits.md has no such exception. --control keeps the capability.
"""
import os
import subprocess
import sys

from harness import CLI, capture_result, check_condition, is_mounted, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv


def run_steps(deployment):
    disk, mount = deployment.root / "disk", deployment.root / "a"
    disk.mkdir()
    mount.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", disk], check=True)
    deployment.start_cluster()
    wrapper = [] if IS_CONTROL else ["setpriv", "--bounding-set", "-sys_ptrace"]
    subprocess.Popen([*wrapper, CLI, "mount", "--data-directory", disk / "contents", mount])
    assert wait_until(lambda: is_mounted(mount), 30)
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
    while isinstance(write_result := capture_result(os.write, descriptor, bytes(65536)), int):
        pass
    error_name = capture_result(os.ftruncate, descriptor, 100)
    check_condition(error_name is None, f"write returned {write_result}, and ftruncate returned {error_name}")


run_reproduction(run_steps)
