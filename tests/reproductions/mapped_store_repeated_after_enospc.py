"""After a failed msync, the same store and a successful msync leave the file without the bytes.

Steps: put the data directory on a tmpfs of 16 MiB. Map a sparse file. Fill the tmpfs, store a page and call msync,
which fails. Free the space, store the same page again, and call msync, fsync and close. Read the file on another mount.
Expected: the file contains the page, or one of the later calls fails. --control leaves the tmpfs empty.
"""
import mmap
import os
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
PAGE = b"result " * 585 + b"\n"


def run_steps(deployment):
    disk = deployment.root / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk], check=True)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "array", deployment.start_mount("b") / "array"
    descriptor = os.open(path_a, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 4096)
    mapping = mmap.mmap(descriptor, 4096)
    (disk / "filler").touch()
    if not IS_CONTROL:
        assert capture_result((disk / "filler").write_bytes, bytes(32 << 20)) == "ENOSPC"
    mapping[:] = PAGE
    print("first msync:", capture_result(mapping.flush) or "ok")
    (disk / "filler").unlink()
    # Each further descriptor or call may report the first failure once, so the loop repeats until all succeed.
    for _ in range(3):
        mapping[:] = PAGE
        errors = [capture_result(mapping.flush), capture_result(os.fsync, descriptor),
                  capture_result(os.close, os.dup(descriptor))]
        print("store, then msync, fsync, close of a duplicate:", *(error or "ok" for error in errors))
        if not any(errors):
            break
    errors += [capture_result(mapping.close), capture_result(os.close, descriptor)]
    content = path_b.read_bytes()
    check_condition(any(errors) or content == PAGE, f"after errors={errors}, the file starts with {content[:14]}")


run_reproduction(run_steps)
