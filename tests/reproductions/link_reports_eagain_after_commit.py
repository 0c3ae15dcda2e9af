"""link fails with EAGAIN, which promises that nothing happened, although the link exists.

Steps: the lease is 6 s, and mount A's timeout is 8 s. /data/file has been rewritten with O_TRUNC. Mount B caches it,
and is paused. A process on A links it to /data/link, which waits for B's lease. 4 s later, mount C calls stat on the
absent name /output/done and is paused, and another process on A creates that name, in a directory with concurrent
creators.
Expected: link succeeds, or fails with ETIMEDOUT, or fails with EAGAIN and leaves no link.
--control: /output/done is not created.
"""
import os
import re
import signal
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv


def link_beside_blocked_create(deployment):
    deployment.initialize_cluster()
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text(re.sub(r"(?m)^lease_ms = .*$", "lease_ms = 6000", path.read_text()))
    deployment.start_servers()
    deployment.wait_for_cluster()
    mount_a = deployment.start_mount("a", timeout_ms=8000)
    mount_b, mount_c = deployment.start_mount("b"), deployment.start_mount("c")
    (mount_a / "data").mkdir()
    (mount_a / "output").mkdir()
    for _ in range(2):
        (mount_a / "data/file").write_text("x")
    os.stat(mount_b / "data/file")
    deployment.mount_processes["b"].send_signal(signal.SIGSTOP)
    wait_for_link = start_process(capture_result, os.link, mount_a / "data/file", mount_a / "data/link")
    time.sleep(4)
    with open(mount_a / "output/first", "w"):
        start_process((mount_a / "output/second").write_text, "x")()
    for _ in range(3):
        capture_result(os.stat, mount_c / "output/done")
    deployment.mount_processes["c"].send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        capture_result((mount_a / "output/done").write_text, "x")
    error_name = wait_for_link()
    for name in "bc":
        deployment.mount_processes[name].send_signal(signal.SIGCONT)
    names = sorted(os.listdir(mount_b / "data"))
    check_condition(error_name != "EAGAIN" or "link" not in names, f"link returned {error_name}, and /data has {names}")


run_reproduction(link_beside_blocked_create)
