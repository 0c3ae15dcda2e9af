"""A mount in its own PID namespace (as in a container) ignores the supplementary groups of callers outside it.

Steps: start a mount by root under `unshare --pid --fork`.
A process of uid 1000 with the supplementary gid 2000 lists, reads and creates in a directory root:2000 with mode 2770,
calls chgrp 2000, and calls chmod 2770 on its own directory of group 2000.
Expected: the results equal those of a local directory.
--control: the mount runs in the PID namespace of the caller.
"""
import os
import subprocess
import sys

from harness import CLI, capture_result, check_condition, is_mounted, run_reproduction, start_process, wait_until

IS_CONTROL = "--control" in sys.argv


def run_calls(root):
    shared, own = root / "shared", root / "own"
    for path, uid, mode in ((shared, 0, 0o2770), (own, 1000, 0o750)):
        path.mkdir()
        os.chown(path, uid, 2000)
        os.chmod(path, mode)
    (shared / "input").write_text("x")
    os.chmod(shared / "input", 0o660)

    def run_as_group_member():
        os.setgroups([2000])
        os.setgid(1000)
        os.setuid(1000)
        (own / "file").write_text("x")
        return {"listdir": capture_result(lambda: sorted(os.listdir(shared))),
                "read": capture_result((shared / "input").read_text),
                "create": capture_result((shared / "output").write_text, "x"),
                "chgrp": capture_result(os.chown, own / "file", -1, 2000),
                "chmod 2770": (capture_result(os.chmod, own, 0o2770), oct(os.stat(own).st_mode & 0o7777))}

    return start_process(run_as_group_member)()


def compare_group_access(deployment):
    deployment.start_cluster()
    local_directory, mount_point = deployment.root / "local", deployment.root / "a"
    local_directory.mkdir()
    mount_point.mkdir()
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork"]
    subprocess.Popen([*prefix, CLI, "mount", "--data-directory", deployment.data_directory, mount_point])
    if not wait_until(lambda: is_mounted(mount_point), 40):
        raise RuntimeError("the mount did not start within 40 s")
    expected, actual = run_calls(local_directory), run_calls(mount_point)
    for name in expected:
        check_condition(actual[name] == expected[name], f"{name}: {actual[name]} (local: {expected[name]})")


run_reproduction(compare_group_access)
