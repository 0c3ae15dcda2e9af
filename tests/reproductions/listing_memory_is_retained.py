"""A mount keeps the memory of its listings after their directories are closed.

Steps: create 300,000 files in one directory through the library. Eight processes run `ls -f` on one mount at once.
Expected: within 15 s of their exit, the mount's resident memory is less than 100 MiB above its initial value.
--control: the directory has 5,000 files.
"""
import re
import subprocess
import sys
from pathlib import Path

from harness import Deployment, check_condition, run_reproduction, wait_until

BATCH_SIZE = 5000
FILE_COUNT = BATCH_SIZE if "--control" in sys.argv else 300_000
PROCESS_COUNT = 8


def get_resident_mib(pid: int) -> int:
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


def list_large_directory(deployment: Deployment) -> None:
    deployment.start_cluster()
    with deployment.open_client() as client:
        directory = client.mkdir("/output")
        for start in range(0, FILE_COUNT, BATCH_SIZE):
            client.create_many([(directory, f"sample-{index:08}.vcf.gz") for index in range(start, start + BATCH_SIZE)])
    mount = deployment.start_mount("a")
    pid = deployment.mount_processes["a"].pid
    initial_mib = get_resident_mib(pid)
    processes = [subprocess.Popen(["ls", "-f", mount / "output"], stdout=subprocess.DEVNULL)
                 for _ in range(PROCESS_COUNT)]
    if any([process.wait() for process in processes]):
        raise RuntimeError("ls exited with an error code")
    is_released = wait_until(lambda: get_resident_mib(pid) < initial_mib + 100, 15)
    check_condition(is_released, f"resident memory went from {initial_mib} to {get_resident_mib(pid)} MiB")


run_reproduction(list_large_directory)
