"""A mount ignores a caller's supplementary groups after the first 1,024.

Steps: uid 1000 has the supplementary gids 2000 to 3099. It uses a directory and a file of group 3099 that permit only
their group, reads a file of mode 0604 through the cluster's check, and sets setgid on its own directory of that group.
Expected: each result equals that of a local file system, or is EINVAL, as limits.md says. With --control, it has 1,000
groups.
"""
import os
import sys

from harness import capture_result, check_condition, run_reproduction, start_process

GID = 3099


def run_calls(directory):
    os.setgroups(range(2100 if "--control" in sys.argv else 2000, GID + 1))
    os.setgid(1000)
    os.setuid(1000)

    def set_setgid():
        (directory / "own").chmod(0o2770)
        return oct((directory / "own").stat().st_mode & 0o7777)

    calls = {"listdir": lambda: sorted(os.listdir(directory / "shared")), "read": (directory / "data").read_bytes,
             "create": (directory / "shared/new").touch, "read_excluded": (directory / "excluded").read_bytes,
             "chmod 2770": set_setgid}
    return {name: capture_result(call) for name, call in calls.items()}


def prepare_and_run_calls(directory):
    for name, uid, mode in (("shared", 0, 0o770), ("own", 1000, 0o770), ("data", 0, 0o660), ("excluded", 0, 0o604)):
        (directory / name).mkdir() if mode == 0o770 else (directory / name).write_bytes(b"data")
        os.chown(directory / name, uid, GID)
        (directory / name).chmod(mode)
    return start_process(run_calls, directory)()


def compare_results(deployment):
    deployment.start_cluster()
    expected, actual = prepare_and_run_calls(deployment.root), prepare_and_run_calls(deployment.start_mount("a"))
    for name, result in actual.items():
        check_condition(result in (expected[name], "EINVAL"), f"{name} returned {result} (local: {expected[name]})")


run_reproduction(compare_results)
