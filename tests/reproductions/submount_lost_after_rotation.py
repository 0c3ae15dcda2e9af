"""Two renames on another mount unmount a file system beneath a directory that was only renamed.

Steps: on mount A, a tmpfs is mounted on each of current/scratch and build/scratch. Mount B renames current to
previous, and then build to current. After both have returned, A looks up previous/scratch.
Expected: previous/scratch and current/scratch are both still mounted, with their files.
--control mounts nothing on build/scratch.
"""
import ctypes
import os
import sys

from harness import LIBC, capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def check_submounts(deployment):
    deployment.start_cluster()
    mount_a, mount_b = (deployment.start_mount(name) for name in "ab")
    new_names = {"current": "previous", "build": "current"}
    mounted_names = ["current"] if IS_CONTROL else list(new_names)
    for name in new_names:
        (mount_a / name / "scratch").mkdir(parents=True)
    for name in mounted_names:
        path = mount_a / name / "scratch"
        if LIBC.mount(b"tmpfs", bytes(path), b"tmpfs", 0, None) != 0:
            raise OSError(ctypes.get_errno(), f"cannot mount a tmpfs on {path}")
        (path / "file").write_text(name)
    for name, new_name in new_names.items():
        os.rename(mount_b / name, mount_b / new_name)
    for name in mounted_names:
        result = capture_result((mount_a / new_names[name] / "scratch/file").read_text)
        check_condition(result == name, f"reading {new_names[name]}/scratch/file gave {result!r}, expected {name!r}")


run_reproduction(check_submounts)
