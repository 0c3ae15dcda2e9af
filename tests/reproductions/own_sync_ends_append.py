"""A mount takes its own sync for the end of an append (see slow_sync_cuts_append).

Steps: the lease is 16 s, and strace delays the first fdatasync of each thread of mount A by more than a quarter of it.
A appends 17 MiB in one call, and syncs after 16 MiB. During that sync, a process on mount B appends.
Expected: A's append is whole.
"""
import os
import subprocess
from pathlib import Path

from harness import check_condition, run_reproduction, start_process, wait_until

LEASE_S = 16
APPEND_BYTES = 17 << 20


def run_steps(deployment):
    deployment.start_cluster(server_count=1, lease_ms=LEASE_S * 1000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    other = os.open(mount_b / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    pid = deployment.mount_processes["a"].pid
    subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fdatasync", "-e",
                      f"inject=fdatasync:delay_enter={LEASE_S * 1000 // 4 + 200}ms:when=1", "-p", str(pid)])
    assert wait_until(lambda: all("TracerPid:\t0" not in path.read_text()
                                  for path in Path(f"/proc/{pid}/task").glob("*/status")), 60)
    wait = start_process(lambda: os.write(os.open(mount_a / "log", os.O_WRONLY | os.O_APPEND), b"a" * APPEND_BYTES))
    assert wait_until(lambda: any(path.stat().st_size >= 16 << 20
                                  for path in deployment.data_directory.glob("[0-9]*/*")), 60)
    os.write(other, b"b")
    byte_count = wait()
    check_condition(byte_count == APPEND_BYTES, f"the append of {APPEND_BYTES} bytes returned {byte_count}")


run_reproduction(run_steps)
