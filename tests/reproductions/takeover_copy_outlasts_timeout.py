"""A write waits for the copy after a lost write lock beyond its timeout (see takeover_copy_ignores_signals).

Steps: mount A writes a file, and is killed with the write lock. Mount B has a timeout of 4 s, and strace blocks its
copy. A process on B writes one byte, and closes the file. Then strace ends.
Expected: the write fails with ETIMEDOUT, the copy finishes without a further call, and a new write succeeds.
"""
import os
import signal
import subprocess
from pathlib import Path

from harness import capture_result, check_condition, run_reproduction, wait_until

MAX_BLOCK_S = 60


def write_byte(path):
    with open(path, "r+b", buffering=0) as file:
        return os.write(file.fileno(), b"b")


def run_steps(deployment):
    deployment.start_cluster(content_retention_ms=2000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b", timeout_ms=4000)
    os.write(os.open(mount_a / "file", os.O_WRONLY | os.O_CREAT), b"a" * 10)
    deployment.stop_mount("a", signal.SIGKILL)
    old_path, = deployment.data_directory.glob("[0-9]*/*")
    pid = deployment.mount_processes["b"].pid
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=sendfile", "-e",
                               f"inject=sendfile:delay_enter={MAX_BLOCK_S}s", "-p", str(pid)])
    assert wait_until(lambda: "TracerPid:\t0" not in Path(f"/proc/{pid}/status").read_text(), 60)
    # A write can also time out before its copy has started.
    while (result := capture_result(write_byte, mount_b / "file")) in ("EAGAIN", "ETIMEDOUT"):
        if len(list(deployment.data_directory.glob("[0-9]*/*"))) > 1:
            break
    check_condition(result == "ETIMEDOUT", f"the write beside the blocked copy gave {result}")
    tracer.kill()
    check_condition(wait_until(lambda: not old_path.exists(), 120), "the copy replaces the old generation")
    assert wait_until(lambda: capture_result(write_byte, mount_b / "file") == 1, 60)
    content = (mount_b / "file").read_bytes()
    check_condition(content == b"b" + b"a" * 9, f"the file has {content}")


run_reproduction(run_steps)
