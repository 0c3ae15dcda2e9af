"""A single user's calls on a deep file stall the session servers, and so other users.

1. Start 3 servers. Uid 1000 builds a tree of depth 20,000 ("Depth has no limit") with one file at the bottom.
2. A session with a single-user certificate calls chmod on that file once, which caches its ancestors on the server.
   For 25 s, 256 threads of that session then take shared flocks on it by handle.
3. Meanwhile another user calls chmod on 64 unrelated files.

Expected: no chmod takes over 1 s. With --control, the session has a compute-node certificate.
"""
import multiprocessing
import os
import sys
import threading
import time

from harness import (capture_result, check_condition, create_probe_files, fieldlock, measure_duration_s,
                     run_reproduction, start_process)

CHAIN_COUNT, CHAIN_DEPTH = 100, 200


def run_deep_locks(deployment):
    deployment.start_cluster()
    user_config_path = deployment.root / "user.toml"
    role = ["compute-node"] if "--control" in sys.argv else ["single-user", "--uid", 1000, "--gid", 1000]
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", *role,
                       "--name", "user", "--output", user_config_path)
    with deployment.open_client() as admin:
        admin.mkdir("/scratch", 0o1777)
        inodes = create_probe_files(admin)
    with deployment.open_client(uid=1000, gid=1000) as client:
        bottoms = client.mkdir_many(f"/scratch/{index}" for index in range(CHAIN_COUNT))
        for _ in range(CHAIN_DEPTH - 1):
            bottoms = client.mkdir_many((directory, "d") for directory in bottoms)
        for index in range(1, CHAIN_COUNT):
            client.rename(f"/scratch/{index - 1}", (bottoms[index], "d"))
        deep_file = client.create((bottoms[0], "file"))
    is_warm = multiprocessing.Event()

    def take_locks():
        user = fieldlock.Client(str(user_config_path), uid=1000, gid=1000)
        capture_result(user.chmod, deep_file, 0o644)
        is_warm.set()

        def take_lock():
            with user.flock(deep_file, shared=True):
                pass

        def repeat_locks():
            while True:
                capture_result(take_lock)

        for _ in range(256):
            threading.Thread(target=repeat_locks, daemon=True).start()
        time.sleep(25)
        os._exit(0)

    start_process(take_locks)
    is_warm.wait()
    durations_s = []
    end_time = time.monotonic() + 25
    with deployment.open_client(timeout=15) as client:
        while time.monotonic() < end_time:
            durations_s.append(measure_duration_s(client.chmod_many, inodes, 0o644))
            time.sleep(0.1)
    stall_counts = [(directory / "server.log").read_text().count("loop is stalled")
                    for directory in deployment.server_directories]
    print("times that each server logged a stalled event loop:", stall_counts)
    slow_durations_s = [round(duration_s, 1) for duration_s in durations_s if duration_s > 1]
    check_condition(not slow_durations_s,
                    f"of {len(durations_s)} chmod batches, these took over 1 s: {slow_durations_s}")


run_reproduction(run_deep_locks)
