"""The reply to a slow link has an old size, which the kernel applies: an msynced store beyond it is lost.

Steps: a link on A waits for a paused mount C. Meanwhile B appends, and A maps the new size and stores into it.
Expected: after msync and fsync, B reads the store. --control leaves the link out.
"""
import mmap
import os
import re
import signal
import sys
import time

from harness import capture_result, check_condition, measure_duration_s, run_reproduction, start_process


def run_steps(deployment):
    deployment.initialize_cluster()
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text(re.sub(r"(?m)^lease_ms = .*$", "lease_ms = 6000", path.read_text()))
    deployment.start_servers()
    deployment.wait_for_cluster()
    mount_a, mount_b, mount_c = (deployment.start_mount(name) for name in "abc")
    (mount_a / "links").mkdir()
    (mount_a / "file").write_bytes(b"a" * 100)
    descriptor = os.open(mount_a / "file", os.O_RDWR)
    other_descriptor = os.open(mount_b / "file", os.O_WRONLY | os.O_APPEND)
    for _ in range(20):
        capture_result(os.stat, mount_c / "links/link")
    deployment.mount_processes["c"].send_signal(signal.SIGSTOP)
    action = (lambda *_: time.sleep(6)) if "--control" in sys.argv else os.link
    wait_for_link = start_process(measure_duration_s, action, mount_a / "file", mount_a / "links/link")
    time.sleep(0.5)
    os.write(other_descriptor, b"b" * 9900)
    os.fsync(other_descriptor)
    mapping = mmap.mmap(descriptor, os.fstat(descriptor).st_size)
    mapping[9000:9004] = b"AAAA"
    print(f"the link returned {measure_duration_s(wait_for_link):.1f} s after the store")
    deployment.mount_processes["c"].send_signal(signal.SIGCONT)
    mapping.flush()
    os.fsync(descriptor)
    actual = (mount_b / "file").read_bytes()[9000:9004]
    check_condition(actual == b"AAAA", f"after msync and fsync, the file has {actual}; expected b'AAAA'")


run_reproduction(run_steps)
