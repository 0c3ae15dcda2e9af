"""A backup's final name first belongs to an empty file, and a kill at that instant leaves it so.

Steps: run `backup FILE` under strace, which sends SIGKILL when the command first calls rename, renameat, link or
linkat.
Expected: FILE is absent or a complete backup.
With --control, no signal is sent.
"""
import os
import subprocess
import sys

from harness import CLI, capture_result, check_condition, run_reproduction


def kill_backup_before_rename(deployment):
    deployment.start_cluster(1)
    path = deployment.root / "tree.backup"
    calls = "rename,renameat,renameat2,link,linkat"
    injection = [] if "--control" in sys.argv else ["-e", f"inject={calls}:signal=KILL"]
    subprocess.run(["strace", "-f", "-o", "/dev/null", "-e", f"trace={calls}", *injection, CLI, "backup", "-q", path])
    if not list(deployment.root.glob("tree.backup*")):
        raise RuntimeError("the command wrote no file")
    result = deployment.run_cli("restore", "--check-only", "-q", path, check=False)
    check_condition(not path.exists() or result.returncode == 0,
                    f"FILE has {capture_result(os.path.getsize, path)} bytes, and --check-only exits with "
                    f"{result.returncode}")


run_reproduction(kill_backup_before_rename)
