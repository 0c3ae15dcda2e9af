"""On a mount for one user, a denied lookup unmounts what is beneath that name.

The fault occurs up to Linux 7.2. On a newer kernel, run this script through run_on_linux_6_1.sh.

Steps: mount A has the certificate of uid 1000, and a tmpfs on parent/job/scratch. Root on B closes parent. A looks
up the file on the tmpfs. B opens parent again.
Expected: that lookup fails, and the tmpfs is still mounted afterwards. With --control, A makes no such lookup.
"""
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction


def check_submount(deployment):
    deployment.start_cluster()
    mount_b = deployment.start_mount("b")
    (mount_b / "parent/job/scratch").mkdir(parents=True)
    deployment.use_single_user_certificate(1000)
    path = deployment.start_mount("a") / "parent/job/scratch/file"
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path.parent], check=True)
    path.write_text("result")
    (mount_b / "parent").chmod(0o700)
    if "--control" not in sys.argv:
        result = capture_result(path.read_text)
        check_condition(result in ("EACCES", "ENOMEM"), f"a read beneath the closed directory gave {result!r}")
    (mount_b / "parent").chmod(0o755)
    result = capture_result(path.read_text)
    check_condition(result == "result", f"a read beneath the opened directory gave {result!r}")


run_reproduction(check_submount)
