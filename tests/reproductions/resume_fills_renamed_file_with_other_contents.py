"""CLI-11: `import --resume` exits with 0 and gives two swapped files each other's contents.

1. The source has two files of one size and one mtime, as `tar` extracts them. One is private to user 1000.
2. Import the metadata. Swap the two names in the copy by three renames. Add the contents with --resume.

Expected: each inode gets the bytes of its own source, or is reported. With --control, the names are not swapped.
"""
import os
import sys

from harness import capture_result, check_condition, run_as_user, run_reproduction

FILES = {"a": (b"private bytes", 0o600), "b": (b"visible bytes", 0o644)}


def run_scenario(deployment):
    deployment.start_cluster()
    source = deployment.root / "source"
    source.mkdir()
    for name, (contents, mode) in FILES.items():
        (source / name).write_bytes(contents)
        os.chown(source / name, 1000, 1000)
        os.chmod(source / name, mode)
        os.utime(source / name, (1700000000, 1700000000))
    deployment.run_cli("import", "-q", source, "/copy")
    copy = deployment.start_mount("mount") / "copy"
    expected = {(copy / name).stat().st_ino: contents for name, (contents, _) in FILES.items()}
    if "--control" not in sys.argv:
        for name, new_name in ("a", "swap"), ("b", "a"), ("swap", "b"):
            (copy / name).rename(copy / new_name)
    result = deployment.run_cli("import", "-q", "--resume", "--data-directory", deployment.data_directory, source,
                                "/copy", check=False)
    print(f"the resume exits with {result.returncode}: {result.stdout}")
    for name in FILES:
        status = (copy / name).stat()
        actual = capture_result((copy / name).read_bytes)
        print(f"user 2000 reads {name}:", run_as_user(2000, (copy / name).read_bytes))
        check_condition(actual == expected[status.st_ino] or (actual == "EIO" and result.returncode == 1),
                        f"the inode of {expected[status.st_ino]}, with mode {status.st_mode & 0o777:o}, has {actual}")


run_reproduction(run_scenario)
