"""When the mount process is at its descriptor limit, close discards the writes that have returned.

Steps: lower the mount's RLIMIT_NOFILE to 256. Write a new file and keep it open. Open other files until that fails with
EMFILE. Write a second record, and poll the size with the library. Close the file, close the other files, and read it.
Expected: writes that returned are published while the file is open, and are in it after the close.
--control opens 100 files.
"""
import os
import resource
import sys
import time

from harness import capture_result, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for index in range(300):
        (mount_b / f"input{index}").write_bytes(b"input")
    resource.prlimit(deployment.mount_processes["a"].pid, resource.RLIMIT_NOFILE, (256, 256))
    writer = os.open(mount_a / "output", os.O_WRONLY | os.O_CREAT)
    written_count = os.write(writer, b"first record\n")
    readers = [capture_result(os.open, mount_a / f"input{index}", os.O_RDONLY)
               for index in range(100 if IS_CONTROL else 300)]
    print("the last open returned", readers[-1])
    result = capture_result(os.write, writer, b"second record\n")
    written_count += result if isinstance(result, int) else 0
    # At the limit, the mount syncs the whole file system before it publishes, which takes long beside other writers.
    client = deployment.open_client()
    is_published = wait_until(lambda: client.stat("/output").st_size == written_count, 120)
    check_condition(is_published, f"after {written_count} bytes, the cluster has {client.stat('/output').st_size}")
    close_error = capture_result(os.close, writer)
    for reader in readers:
        if isinstance(reader, int):
            os.close(reader)
    time.sleep(2)
    content = (mount_b / "output").read_bytes()
    check_condition(len(content) == written_count, f"close returned {close_error}, and the file is {content}")


run_reproduction(run_steps)
