"""open with O_TMPFILE fails with EOPNOTSUPP, so a file cannot be published without a temporary name.

Steps: on A, open an unnamed file, write it, and link it into the directory. Read that name on B.
Expected: B reads the contents, as on a local file system.
--control: the file is opened under a temporary name.
"""
import os
import sys
from pathlib import Path

from harness import compare_with_local


def publish_unnamed_file(directory_a: Path, directory_b: Path) -> bytes:
    if "--control" in sys.argv:
        descriptor = os.open(directory_a / "temporary", os.O_CREAT | os.O_WRONLY, 0o644)
    else:
        descriptor = os.open(directory_a, os.O_TMPFILE | os.O_WRONLY, 0o644)
    os.write(descriptor, b"contents")
    directory_descriptor = os.open(directory_a, os.O_RDONLY)
    os.link(f"/proc/self/fd/{descriptor}", "result", dst_dir_fd=directory_descriptor, follow_symlinks=True)
    os.close(descriptor)
    return (directory_b / "result").read_bytes()


compare_with_local(publish_unnamed_file)
