"""CLI-11: `import --resume` exits with 0 and gives files each other's contents, if later changes hide a rename.

1. The source has a/f and b/f with one size and one mtime, as `tar` extracts them. Import the metadata.
2. Case "directories": swap the directories a and b in the copy, chmod both, and create an empty file in each.
   Case "files": swap the two files, chmod both, and run `touch -a` on both.
3. Add the contents with --resume.

Expected: each inode gets the bytes of its own source, or is reported.
With --control, step 2 has no chmod.
"""
import os
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction

FILES = {"a/f": b"bytes of sample a", "b/f": b"bytes of sample b"}
IS_CONTROL = "--control" in sys.argv


def check_case(deployment, mount_path, case):
    source, copy = deployment.root / case, mount_path / case
    for name, contents in FILES.items():
        (source / name).parent.mkdir(parents=True)
        (source / name).write_bytes(contents)
        os.utime(source / name, (1700000000, 1700000000))
    deployment.run_cli("import", "-q", source, f"/{case}")
    expected = {(copy / name).stat().st_ino: contents for name, contents in FILES.items()}
    first, second = ("a", "b") if case == "directories" else FILES
    for name, new_name in (first, "swap"), (second, first), ("swap", second):
        (copy / name).rename(copy / new_name)
    for name in first, second:
        if not IS_CONTROL:
            (copy / name).chmod(0o775)
        subprocess.run(["touch", "-a", copy / name / "new" if case == "directories" else copy / name], check=True)
    result = deployment.run_cli("import", "-q", "--resume", "--data-directory", deployment.data_directory, source,
                                f"/{case}", check=False)
    for name in FILES:
        expected_contents = expected[(copy / name).stat().st_ino]
        actual = capture_result((copy / name).read_bytes)
        check_condition(actual == expected_contents or (actual == "EIO" and result.returncode == 1),
                        f"{case}: after exit code {result.returncode}, the inode of {expected_contents} has {actual}")


def run_scenario(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("mount")
    for case in ("directories", "files"):
        check_case(deployment, mount_path, case)


run_reproduction(run_scenario)
