"""A mount that runs with a file size limit dies of SIGXFSZ when any user writes beyond that offset.

Steps: start a mount with the default action of SIGXFSZ and RLIMIT_FSIZE of 4 MiB, as after `ulimit -f 4096`. From a
process without a limit, write one byte at offset 5 MiB. Read another file.
Expected: the write succeeds or fails with EFBIG, and the mount keeps serving. --control writes at offset 3 MiB.
"""
import os
import resource
import subprocess
import sys
import time

from harness import CLI, capture_result, check_condition, is_mounted, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv


def run_steps(deployment):
    deployment.start_cluster()
    mount = deployment.root / "a"
    mount.mkdir()
    process = subprocess.Popen(
        [CLI, "mount", "--data-directory", deployment.data_directory, mount],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (4 << 20, 4 << 20)), stderr=subprocess.DEVNULL)
    assert wait_until(lambda: is_mounted(mount), 30)
    (mount / "other").write_bytes(b"other")
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
    result = capture_result(os.pwrite, descriptor, b"x", (3 if IS_CONTROL else 5) << 20)
    time.sleep(1)
    content = capture_result((mount / "other").read_bytes)
    check_condition(process.poll() is None and content == b"other",
                    f"pwrite returned {result}, the mount's exit code is {process.poll()}, and a read returned "
                    f"{content}")


run_reproduction(run_steps)
