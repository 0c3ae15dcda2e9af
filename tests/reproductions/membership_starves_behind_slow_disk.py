"""Replacing a dead server never completes while clients write faster than the new server's disk.

1. Start 3 servers. A client overwrites 64 xattrs of 64 KiB at up to 8 MB/s, so the namespace stays at 4 MB.
2. Kill server 2, and replace it. The new server's disk writes 4 MB/s (the .cc file).

Expected: the change completes within 70 s. The writer may be slowed for that.
With --control, the client writes 0.5 MB/s.
"""
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time

from harness import SCRIPT_PATH, check_condition, create_probe_files, run_reproduction, wait_until

WRITE_INTERVAL_S = 65536 / (0.5e6 if "--control" in sys.argv else 8e6)


def replace_under_load(deployment):
    library_path = deployment.root / "slow_disk.so"
    subprocess.run(["clang++-19", "-std=c++23", "-O1", "-shared", "-fPIC", SCRIPT_PATH.with_suffix(".cc"), "-o",
                    library_path], check=True)
    deployment.start_cluster()
    client = deployment.open_client()
    inodes = create_probe_files(client)
    stop_event, write_times = threading.Event(), []

    def write_xattrs(thread_inodes):
        next_time = time.monotonic()
        for inode in itertools.cycle(thread_inodes):
            next_time = max(next_time + 8 * WRITE_INTERVAL_S, time.monotonic() - 0.5)
            if stop_event.wait(max(0, next_time - time.monotonic())):
                return
            client.setxattr(inode, "user.value", os.urandom(65536))
            write_times.append(time.monotonic())

    def is_change_complete():
        status = json.loads(deployment.run_cli("cluster", "status", "--json", check=False).stdout)
        time.sleep(0.5)
        return status["membership_version"] and not status["is_membership_changing"]

    for index in range(8):
        threading.Thread(target=write_xattrs, args=(inodes[index::8],), daemon=True).start()
    deployment.stop_servers(2, signal_number=signal.SIGKILL)
    deployment.run_cli("cluster", "replace-server", "--directory", deployment.cluster_directory, 2, "--hosts",
                       "127.0.0.1")
    deployment.server_directories.append(deployment.cluster_directory / "server-3")
    path = deployment.server_directories[3] / "server.toml"
    path.write_text("realtime_threads = false\n" + re.sub(r"(?m)^realtime_threads .*\n", "", path.read_text()))
    os.environ["LD_PRELOAD"] = str(library_path)
    deployment.start_servers(3)
    del os.environ["LD_PRELOAD"]
    start_time = time.monotonic()
    is_complete = wait_until(is_change_complete, 70)
    duration_s = time.monotonic() - start_time
    rate = sum(write_time > start_time for write_time in write_times) * 65536 / duration_s / 1e6
    check_condition(is_complete,
                    f"after {duration_s:.0f} s with writes of {rate:.1f} MB/s, the change is complete: {is_complete}")
    stop_event.set()
    if not is_complete:
        print(deployment.run_cli("cluster", "status", check=False).stdout)
        print(f"within 25 s without writes, it is complete: {wait_until(is_change_complete, 25)}")


run_reproduction(replace_under_load)
