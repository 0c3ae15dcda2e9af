"""Reads never advance the atime, so a purge by access time selects files that are in daily use.

Steps: set a file's times to 100 days ago on A. Read it on both mounts. Run `find -atime +90` on B.
Expected: find prints nothing, as on a local file system with relatime.
--control: the reader also sets the atime.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

from harness import compare_with_local


def find_unused_files(directory_a: Path, directory_b: Path) -> list[str]:
    (directory_a / "reference.fa").write_text(">chr1\nACGT\n")
    os.utime(directory_a / "reference.fa", (time.time() - 100 * 86400,) * 2)
    for directory in (directory_a, directory_b):
        (directory / "reference.fa").read_text()
    if "--control" in sys.argv:
        subprocess.run(["touch", "-a", directory_b / "reference.fa"], check=True)
    return subprocess.check_output(["find", ".", "-type", "f", "-atime", "+90"], cwd=directory_b, text=True).split()


compare_with_local(find_unused_files)
