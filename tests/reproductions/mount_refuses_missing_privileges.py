"""A mount without the means to check its callers would enforce old modes and guess their groups.

Steps: start a mount for several users without CAP_DAC_READ_SEARCH. Start another in a PID namespace of its own, and
call it from outside, from that namespace and from a nested one.
Expected: the first refuses to start, and names the capability. The second denies only the outside caller, and logs why.
"""
import os
import subprocess
from pathlib import Path

from harness import (CLI, START_TIMEOUT_S, Deployment, capture_result, check_condition, is_mounted, run_reproduction,
                     wait_until)


def run_steps(deployment: Deployment) -> None:
    deployment.start_cluster(1)
    (deployment.start_mount("first") / "file").write_text("bytes")
    mount_point = deployment.root / "second"
    mount_point.mkdir()
    command = [CLI, "mount", *deployment.get_content_options(), mount_point]

    result = subprocess.run(["setpriv", "--bounding-set", "-dac_read_search", *command], text=True,
                            stderr=subprocess.PIPE, timeout=START_TIMEOUT_S)
    check_condition(result.returncode == 1 and "CAP_DAC_READ_SEARCH" in result.stderr,
                    f"without the capability, the mount exited with {result.returncode}: {result.stderr}")

    log_path = deployment.root / "mount.log"
    with open(log_path, "wb") as log_file:
        process = subprocess.Popen(["unshare", "--pid", "--fork", "--kill-child", *command], stderr=log_file)
    assert wait_until(lambda: is_mounted(mount_point), START_TIMEOUT_S)
    results = [capture_result((mount_point / "file").read_text), capture_result(os.mkdir, mount_point / "directory")]
    check_condition(results == ["EACCES"] * 2 and "PID namespace" in log_path.read_text(),
                    f"the outside caller got {results}, and the mount logged {log_path.read_text()!r}")
    for wrapper in ([], ["unshare", "--pid", "--fork"]):
        namespace_path = Path(f"/proc/{process.pid}/ns/pid_for_children")
        text = subprocess.run(["nsenter", f"--pid={namespace_path}", *wrapper, "cat", mount_point / "file"], text=True,
                              stdout=subprocess.PIPE).stdout
        check_condition(text == "bytes", f"a caller inside the namespace, under {wrapper}, read {text!r}")


run_reproduction(run_steps)
