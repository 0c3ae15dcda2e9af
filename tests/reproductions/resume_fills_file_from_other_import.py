"""CLI-11: `import --resume` exits with 0 and gives a renamed file the contents of another source file.

1. The sources run1 and run2 each have a file f, with one size and one mtime, as `tar` extracts them.
2. Import the metadata of both, and rename /run2/f onto /run1/f.
3. Add the contents of run1 with --resume.

Expected: /run1/f is reported, and does not get the bytes of run1/f ("copies no contents into a renamed file").
With --control, run1 has a second file with that size and mtime, which enables the check for a rename.
"""
import os
import sys

from harness import capture_result, check_condition, run_reproduction

FILES = {"run1/f": b"bytes of run 1", "run2/f": b"bytes of run 2"}
if "--control" in sys.argv:
    FILES["run1/g"] = b"other 14 bytes"


def run_scenario(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("mount")
    for name, contents in FILES.items():
        path = deployment.root / name
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(contents)
        os.utime(path, (1700000000, 1700000000))
    for name in "run1", "run2":
        deployment.run_cli("import", "-q", deployment.root / name, f"/{name}")
    (mount_path / "run2/f").rename(mount_path / "run1/f")
    result = deployment.run_cli("import", "-q", "--resume", "--data-directory", deployment.data_directory,
                                deployment.root / "run1", "/run1", check=False)
    actual = capture_result((mount_path / "run1/f").read_bytes)
    check_condition(actual == "EIO" and result.returncode == 1,
                    f"after exit code {result.returncode}, the inode of {FILES['run2/f']} has {actual}")


run_reproduction(run_scenario)
