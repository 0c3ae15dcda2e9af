"""A lookup that is answered late makes the mount lose a cached name, which then keeps a removed file's contents.

Steps: set the retention to 1 s. A write to "log" on mount A waits one lease for an explicit lock, and a stat of "log"
on A waits behind it. Meanwhile mount B rotates the log, and A reads the new one. After all calls have ended and all
files are closed, B removes both logs.
Expected: their contents are deleted within 20 retentions. --control omits the stat.
"""
import os
import subprocess
import sys
import time

from harness import CLI, MissedRaceError, check_condition, run_reproduction, start_process, wait_until

RECORD = b"contents of the new log"
CONTENT = RECORD * 10000


def append_byte(path):
    with open(path, "ab", buffering=0) as file:
        file.write(b"x")
    return time.monotonic()


def run_steps(deployment):
    deployment.start_cluster(lease_ms=6000, content_retention_ms=1000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_b / "log").write_bytes(b"old")
    locker = subprocess.Popen([CLI, "lock", "--groups", "size", "--hold-ms", "60000", "/log"], stdout=subprocess.PIPE)
    time.sleep(1)
    wait_for_append = start_process(append_byte, mount_a / "log")
    time.sleep(1)
    wait_for_stat = start_process(os.stat, mount_a / ("." if "--control" in sys.argv else "log"))
    time.sleep(1)
    os.rename(mount_b / "log", mount_b / "log.1")
    (mount_b / "log").write_bytes(CONTENT)
    assert (mount_a / "log").read_bytes() == CONTENT
    read_time = time.monotonic()
    wait_for_stat()
    if wait_for_append() < read_time:
        raise MissedRaceError("the append ended before the read of the new log")
    locker.terminate()
    locker.wait()
    for name in ("log", "log.1"):
        os.unlink(mount_b / name)
    check_condition(wait_until(lambda: deployment.count_content_files(RECORD) == 0, 20),
                    "the contents of the removed, unused file remain after 20 retentions")


run_reproduction(run_steps)
