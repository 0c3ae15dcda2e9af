"""uid 0 without capabilities (root in a container) replaces another user's file in a sticky directory by a rename.

Steps: mount B makes a directory of uid 1000 with mode 1777, and a file "victim" of uid 1000 in it. On mount A, a
process with uid 0 and no capabilities renames its own file over "victim".
Expected: EPERM and an unchanged file, as on a local file system.
--control: mount A calls stat on "victim" first, so that its kernel has a dentry.
"""
import os
import subprocess
import sys

from harness import compare_with_local

IS_CONTROL = "--control" in sys.argv
RENAME_PROGRAM = """
import errno, os, sys
try:
    os.rename(sys.argv[1], sys.argv[2])
    print("ok")
except OSError as error:
    print(errno.errorcode[error.errno])
"""


def replace_foreign_file(directory_a, directory_b):
    os.chown(directory_b, 1000, 1000)
    os.chmod(directory_b, 0o1777)
    (directory_b / "victim").write_text("original")
    os.chown(directory_b / "victim", 1000, 1000)
    (directory_a / "own").write_text("replacement")
    if IS_CONTROL:
        os.stat(directory_a / "victim")
    result = subprocess.run(["setpriv", "--bounding-set=-all", "--inh-caps=-all", sys.executable, "-c", RENAME_PROGRAM,
                             directory_a / "own", directory_a / "victim"], check=True, text=True, capture_output=True)
    return result.stdout.strip(), (directory_b / "victim").read_text()


compare_with_local(replace_foreign_file)
