"""The mount and a caller share a new PID namespace, but /proc is that of the parent namespace.

Steps: in that namespace, start a mount, and list a directory root:2000 with mode 0770 as a member of group 2000.
Expected: the listing succeeds, or the mount refuses to start. --control mounts a new /proc.
"""
import os
import subprocess
import sys

from harness import CLI, check_condition, run_reproduction


def run_steps(deployment):
    deployment.start_cluster()
    directory = deployment.start_mount("b") / "shared"
    directory.mkdir()
    os.chown(directory, 0, 2000)
    directory.chmod(0o770)
    mount_a = deployment.root / "a"
    mount_a.mkdir()
    script = (f"{CLI} mount --data-directory {deployment.data_directory} {mount_a} & "
              f"until grep -q ' {mount_a} ' /proc/self/mountinfo; do "
              f"kill -0 $! || {{ echo refused; exit; }}; sleep 0.1; done; "
              f"setpriv --reuid 1000 --regid 1000 --groups 2000 ls {mount_a}/shared; echo exit=$?")
    options = ["--mount-proc"] if "--control" in sys.argv else []
    output = subprocess.run(["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "unshare", "--pid", "--fork",
                             *options, "sh", "-c", script],
                            text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    check_condition("exit=0" in output or output.endswith("refused\n"),
                    f"ls by a member of group 2000 printed {output!r}")


run_reproduction(run_steps)
