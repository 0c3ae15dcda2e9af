"""CLI-11: `import --resume` exits with 0 and gives files each other's contents, if a chown or a link hides a rename.

1. The source has a/f (mode 600) and b/f (mode 644) with one size and one mtime, as `tar` extracts them.
2. Import the metadata, and swap two names in the copy.
   Case "chown": swap the directories a and b, and then run `chown -R` on the copy.
   Case "links": swap the files; each source file has a second hard link.
3. Add the contents with --resume.

Expected: each inode gets the bytes of its own source, or is reported.
With --control, there is no `chown -R` and no second link.
"""
import os
import sys

from harness import capture_result, check_condition, run_reproduction

FILES = {"a/f": (b"private bytes", 0o600), "b/f": (b"visible bytes", 0o644)}
IS_CONTROL = "--control" in sys.argv


def check_case(deployment, mount_path, case):
    source, copy = deployment.root / case, mount_path / case
    for name, (contents, mode) in FILES.items():
        (source / name).parent.mkdir(parents=True)
        (source / name).write_bytes(contents)
        os.chmod(source / name, mode)
        os.utime(source / name, (1700000000, 1700000000))
        if case == "links" and not IS_CONTROL:
            os.link(source / name, deployment.root / f"link-{mode}")
    deployment.run_cli("import", "-q", source, f"/{case}")
    expected = {(copy / name).stat().st_ino: contents for name, (contents, _) in FILES.items()}
    first, second = ("a", "b") if case == "chown" else FILES
    for name, new_name in (first, "swap"), (second, first), ("swap", second):
        (copy / name).rename(copy / new_name)
    if case == "chown" and not IS_CONTROL:
        deployment.run_cli("chown", "-R", "1000:1000", f"/{case}")
    result = deployment.run_cli("import", "-q", "--resume", "--data-directory", deployment.data_directory, source,
                                f"/{case}", check=False)
    for name in FILES:
        status = (copy / name).stat()
        actual = capture_result((copy / name).read_bytes)
        check_condition(actual == expected[status.st_ino] or (actual == "EIO" and result.returncode == 1),
                        f"{case}: after exit code {result.returncode}, the inode of {expected[status.st_ino]}, "
                        f"with mode {status.st_mode & 0o777:o}, has {actual}")


def run_scenario(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("mount")
    for case in ("chown", "links"):
        check_case(deployment, mount_path, case)


run_reproduction(run_scenario)
