"""io_uring requests at the file position (offset -1) do not advance it, so writes overwrite each other.

Steps: submit three writes, or three reads, of 4 bytes at offset -1.
Expected: the results of a local file. --control uses explicit offsets. Needs liburing-dev.
"""
import os
import subprocess
import sys

from harness import check_condition, run_reproduction


def run_steps(deployment):
    deployment.start_cluster()
    program = deployment.compile_program("uring")
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")

    def run_program(directory, other_directory, operation, flags):
        name = f"{operation}-{flags}"
        (directory / name).write_bytes(b"aaaabbbbcccc")
        output = subprocess.run([program, operation, directory / name, str(flags), *sys.argv[1:]],
                                check=True, capture_output=True, text=True).stdout
        return output, (other_directory / name).read_bytes()

    for operation, flags in [("write", os.O_WRONLY), ("write", os.O_RDWR), ("read", os.O_RDWR), ("read", os.O_RDONLY)]:
        expected = run_program(deployment.root, deployment.root, operation, flags)
        actual = run_program(mount_a, mount_b, operation, flags)
        check_condition(actual == expected, f"{operation} flags={flags}: {actual} (local: {expected})")


run_reproduction(run_steps)
