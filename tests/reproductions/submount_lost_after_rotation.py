"""Renames on another mount unmount a file system beneath a directory that was only renamed.

Steps: on mount A, a tmpfs is mounted on each of current/scratch and build/scratch. Mount B renames current to
previous, and then build to current. After both have returned, A looks up previous/scratch. The same follows for a swap,
a cycle between parents, and a new path through the old name.
Expected: each tmpfs is still mounted, with its file, and the mount table has its new path.
--control has only the first case, and mounts nothing on build/scratch.
"""
import os
import subprocess
import sys

from harness import capture_result, check_condition, is_mounted, run_reproduction

# Each case has the renames, and the final path of each directory with a submount.
CASES = {
    "rotation": ([("current", "previous"), ("build", "current")], {"current": "previous", "build": "current"}),
    "swap": ([("a", "t"), ("b", "a"), ("t", "b")], {"a": "b", "b": "a"}),
    "cycle": ([("x/a", "t"), ("y/b", "x/a"), ("c", "y/b"), ("t", "c")], {"x/a": "c", "y/b": "x/a", "c": "y/b"}),
    "nesting": ([("a", "t"), ("x", "a"), ("t", "a/old")], {"a": "a/old"}),
}
if "--control" in sys.argv:
    CASES = {"rotation": (CASES["rotation"][0], {"current": "previous"})}


def check_case(directory_a, directory_b, renames, new_names):
    for name in ("build", "x", "y"):
        (directory_a / name).mkdir(parents=True)
    for name in new_names:
        path = directory_a / name / "scratch"
        path.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True)
        (path / "file").write_text(name)
    for name, new_name in renames:
        os.rename(directory_b / name, directory_b / new_name)
    for name, new_name in new_names.items():
        path = directory_a / new_name / "scratch"
        result = capture_result((path / "file").read_text)
        check_condition(result == name and is_mounted(path),
                        f"{directory_a.name}: reading {new_name}/scratch/file gave {result!r}, expected {name!r}")


def check_submounts(deployment):
    deployment.start_cluster()
    mount_a, mount_b = (deployment.start_mount(name) for name in "ab")
    for name, case in CASES.items():
        check_case(mount_a / name, mount_b / name, *case)


run_reproduction(check_submounts)
