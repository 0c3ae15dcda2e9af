"""On a full data directory, a reader's close takes the error of a mapped store, and the writer gets none.

Steps: put the data directory on a small tmpfs, and use up its blocks or its inodes. Create a file, size it by
ftruncate, and store into its mapping. Another descriptor of the file is opened for reading and closed. Free the space.
The writer unmaps and closes.
Expected: the writer gets an error, or another mount reads the store. --control omits the reader and
frees the space only after the writer's close.
"""
import mmap
import os
import shutil
import subprocess
import sys
from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def exhaust_resource(directory, resource_name):
    directory.mkdir()
    if resource_name == "blocks":
        assert capture_result((directory / "filler").write_bytes, bytes(2 << 20)) == "ENOSPC"
    else:
        assert "ENOSPC" in [capture_result((directory / str(index)).touch) for index in range(100)]


def run_steps(deployment):
    disk = deployment.root / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m,nr_inodes=64", "tmpfs", disk], check=True)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for name in ("blocks", "inodes"):
        exhaust_resource(disk / "filler", name)
        descriptor = os.open(mount_a / name, os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, 6)
        mapping = mmap.mmap(descriptor, 6)
        mapping[:] = b"record"
        if not IS_CONTROL:
            print("the reader got", capture_result((mount_a / name).read_bytes))
            shutil.rmtree(disk / "filler")
        # Python's mapping has a duplicate of descriptor, and ignores the error of closing it.
        errors = [capture_result(os.close, descriptor), capture_result(mapping.close)]
        shutil.rmtree(disk / "filler", ignore_errors=True)
        content = (mount_b / name).read_bytes()
        check_condition(any(errors) or content == b"record",
                        f"{name}: close and munmap gave {errors}; B reads {content}")


run_reproduction(run_steps)
