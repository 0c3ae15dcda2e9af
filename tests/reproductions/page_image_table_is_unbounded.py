"""The mount's memory grows with every page that is read or written through an O_RDWR descriptor.

1. A program opens a sparse file of 64 GiB with O_RDWR, and reads it once. Nothing is mapped.

Expected: the mount's peak memory grows by at most the documented 256 MiB of page images, plus 128 MiB.
With --control, the file is opened with O_RDONLY.
"""
import os
import re
import sys
from pathlib import Path

from harness import check_condition, run_reproduction

FILE_GIB = 64
MAX_GROWTH_MIB = 256 + 128


def read_peak_mib(process):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


def run_scenario(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a") / "matrix"
    path.touch()
    os.truncate(path, FILE_GIB << 30)
    initial_mib = read_peak_mib(deployment.mount_processes["a"])
    descriptor = os.open(path, os.O_RDONLY if "--control" in sys.argv else os.O_RDWR)
    buffer = bytearray(8 << 20)
    while os.readv(descriptor, [buffer]):
        if os.lseek(descriptor, 0, os.SEEK_CUR) % (256 << 20) == 0:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)  # Limits the host's page cache.
    growth_mib = read_peak_mib(deployment.mount_processes["a"]) - initial_mib
    check_condition(growth_mib <= MAX_GROWTH_MIB, f"the mount's peak memory grew by {growth_mib} MiB")


run_reproduction(run_scenario)
