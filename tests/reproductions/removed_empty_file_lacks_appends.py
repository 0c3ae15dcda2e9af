"""A removed open file lacks everything that another mount appended, if it was created without a write lock.

Steps: create an empty file by the library, by mknod, or by open(O_RDONLY | O_CREAT) as flock(1) does. Open it on mount
A. On mount B, append a line, fsync, close, and remove the file. Read A's descriptor. Nothing is truncated, and nothing
fails.
Expected: A reads the line. --control creates the file by open(O_WRONLY | O_CREAT).
"""
import os
import sys
import time

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
LINE = b"job finished\n"


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    client = deployment.open_client()
    creators = {"library": lambda name: client.create(f"/{name}"),
                "mknod": lambda name: os.mknod(mount_b / name),
                "read_only_create": lambda name: os.close(os.open(mount_b / name, os.O_RDONLY | os.O_CREAT))}
    for name, create_file in creators.items():
        (mount_b / name).write_bytes(b"") if IS_CONTROL else create_file(name)
        time.sleep(0.2)
        reader = os.open(mount_a / name, os.O_RDONLY)
        time.sleep(0.2)
        writer = os.open(mount_b / name, os.O_WRONLY | os.O_APPEND)
        os.write(writer, LINE)
        os.fsync(writer)
        os.close(writer)
        os.unlink(mount_b / name)
        content = capture_result(os.read, reader, 100)
        check_condition(content == LINE, f"{name}: A read {content}, st_size={os.fstat(reader).st_size}")
        os.close(reader)


run_reproduction(run_steps)
