"""A stat of any rewritten file waits for a create in another directory, which waits for a paused client.

Steps: mount A writes /data/file twice (the second time with O_TRUNC). Two processes on A create files in /output at
the same time. Mount B calls stat on the absent name /output/done, and is paused. A process on A creates /output/done,
which waits for B's lease. Meanwhile another process on A calls stat on /data/file. The lease is 6 s.
Expected: the stat returns long before the create.
--control: /data/file is written only once.
"""
import os
import re
import signal
import sys
import time

from harness import capture_result, check_condition, measure_duration_s, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
MAX_DURATION_S = 2


def stat_beside_blocked_create(deployment):
    deployment.initialize_cluster()
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text(re.sub(r"(?m)^lease_ms = .*$", "lease_ms = 6000", path.read_text()))
    deployment.start_servers()
    deployment.wait_for_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_a / "data").mkdir()
    (mount_a / "output").mkdir()
    for _ in range(1 if IS_CONTROL else 2):
        (mount_a / "data/file").write_text("x")
    with open(mount_a / "output/first", "w"):
        start_process((mount_a / "output/second").write_text, "x")()
    for _ in range(3):
        capture_result(os.stat, mount_b / "output/done")
    deployment.mount_processes["b"].send_signal(signal.SIGSTOP)
    wait_for_create = start_process(measure_duration_s, (mount_a / "output/done").write_text, "x")
    time.sleep(0.5)
    stat_duration_s = measure_duration_s(os.stat, mount_a / "data/file")
    create_duration_s = wait_for_create()
    deployment.mount_processes["b"].send_signal(signal.SIGCONT)
    if create_duration_s < MAX_DURATION_S + 1:
        raise RuntimeError(f"the create took only {create_duration_s:.2f} s")
    check_condition(stat_duration_s < MAX_DURATION_S,
                    f"the stat in another directory took {stat_duration_s:.2f} s, and the create "
                    f"{create_duration_s:.2f} s")


run_reproduction(stat_beside_blocked_create)
