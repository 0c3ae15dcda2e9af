"""A removed file that an O_PATH descriptor or a bind mount keeps in use loses fsynced writes at its last close.

Steps: hold a file by O_PATH, or bind-mount it as a container runtime does. Replace its name by a rename on the same
mount. Through the remaining reference, rewrite the file, fsync and close it. Then open and read it. Compare with a
local directory.
Expected: it has the new bytes. --control also keeps an ordinary descriptor open.
"""
import os
import subprocess
import sys
import time
from pathlib import Path
from harness import compare_with_local

IS_CONTROL = "--control" in sys.argv


def replace_and_rewrite(directory, reference):
    if IS_CONTROL:
        os.open(reference, os.O_RDONLY)
    (directory / "new").touch()
    os.rename(directory / "new", directory / "file")
    with open(reference, "wb", buffering=0) as file:
        file.write(b"later bytes")
        os.fsync(file.fileno())
    time.sleep(0.5)
    return reference.read_bytes()


def rewrite_through_path_descriptor(directory, _):
    (directory / "file").write_bytes(b"first bytes")
    return replace_and_rewrite(directory, Path(f"/proc/self/fd/{os.open(directory / 'file', os.O_PATH)}"))


def rewrite_through_bind_mount(directory, _):
    (directory / "file").write_bytes(b"first bytes")
    (directory / "target").touch()
    subprocess.run(["mount", "--bind", directory / "file", directory / "target"], check=True)
    return replace_and_rewrite(directory, directory / "target")


compare_with_local(rewrite_through_path_descriptor, rewrite_through_bind_mount)
