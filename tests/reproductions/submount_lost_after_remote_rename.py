"""A rename on another mount silently unmounts a file system beneath the renamed directory.

Steps: mount a tmpfs on run/scratch of mount A, and write a file in it. Mount B renames "run" to "done". A tests whether
the old name exists, and then reads done/scratch/result. In a second case, B renames the directory and renames it back.
Expected, as on a local file system: the tmpfs moves with its directory. With --control, A makes the renames.
"""
import os
import subprocess
import sys

from harness import capture_result, compare_with_local, is_mounted


def read_after_rename(directory_a, directory_b, final_name):
    renaming_directory = directory_a if "--control" in sys.argv else directory_b
    (directory_a / "run/scratch").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "scratch", directory_a / "run/scratch"], check=True)
    (directory_a / "run/scratch/result").write_bytes(b"result")
    os.rename(renaming_directory / "run", renaming_directory / "done")
    (directory_a / "run").exists()
    os.rename(renaming_directory / "done", renaming_directory / final_name)
    scratch_directory = directory_a / final_name / "scratch"
    return capture_result((scratch_directory / "result").read_bytes), is_mounted(scratch_directory)


def rename_parent(directory_a, directory_b):
    return read_after_rename(directory_a, directory_b, "done")


def rename_parent_and_back(directory_a, directory_b):
    return read_after_rename(directory_a, directory_b, "run")


compare_with_local(rename_parent, rename_parent_and_back)
