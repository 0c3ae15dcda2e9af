"""On one mount, shrinking a mapped file of over 256 MiB loses the stores in its last page, and msync fails with EIO.

Steps: write 300 MiB, map them and read them. Store a trailer in the last page, cut the file just after it with
ftruncate, and call msync and close. No other mount exists.
Expected: no error, and the file ends with the trailer. EIO is documented only for a page that another mount changed.
--control uses 100 MiB.
"""
import mmap
import os
import sys
import zlib

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
FILE_BYTES = (100 if IS_CONTROL else 300) << 20
TRAILER = b"TRAILER\n"


def run_steps(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a") / "array"
    path.write_bytes(b"x" * FILE_BYTES)
    descriptor = os.open(path, os.O_RDWR)
    new_size = FILE_BYTES - 1000
    with mmap.mmap(descriptor, FILE_BYTES) as mapping:
        zlib.crc32(mapping)
        mapping[new_size - len(TRAILER):new_size] = TRAILER
        os.ftruncate(descriptor, new_size)
        errors = [capture_result(mapping.flush)]
    errors.append(capture_result(os.close, descriptor))
    trailer = os.pread(os.open(path, os.O_RDONLY), 100, new_size - len(TRAILER))
    check_condition(trailer == TRAILER and not any(errors),
                    f"msync and close returned {errors}; the file ends with {trailer}")


run_reproduction(run_steps)
