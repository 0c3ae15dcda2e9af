"""After each server has been replaced in turn, a busy mount cannot lock or create files.

Steps: mount a cluster of 3 servers, and call chmod through the mount five times a second. Run `replace-server` on ids
0, 1 and 2 in turn, and stop each removed server. Then take the mount's first file lock, and create files in eight
directories at once. With --control, server 2 is not replaced.
Expected: every call succeeds.
"""
import fcntl
import os
import re
import sys
import threading
import time

from harness import capture_result, check_condition, run_reproduction, start_process

REPLACED_IDS = [0, 1] if "--control" in sys.argv else [0, 1, 2]


def replace_server(deployment, server_id):
    new_id = len(deployment.server_directories)
    deployment.run_cli("cluster", "replace-server", "--directory", deployment.cluster_directory, server_id, "--hosts",
                       "127.0.0.1")
    deployment.server_directories.append(deployment.cluster_directory / f"server-{new_id}")
    path = deployment.server_directories[new_id] / "server.toml"
    path.write_text("realtime_threads = false\n" + re.sub(r"(?m)^realtime_threads .*\n", "", path.read_text()))
    deployment.start_servers(new_id)
    deployment.run_cli("cluster", "wait", "--directory", deployment.cluster_directory)
    deployment.stop_servers(server_id)


def lock_file(path):
    with open(path, "r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def create_files(directory):
    directory.mkdir()
    for index in range(30):
        (directory / str(index)).write_bytes(b"")


def use_mount_after_replacement(deployment):
    deployment.start_cluster()
    deployment.run_cli("create", "/file")
    mount = deployment.start_mount("a", timeout_ms=8000)
    stop_event = threading.Event()
    chmod_results = []

    def change_mode():
        while not stop_event.wait(0.2):
            chmod_results.append(capture_result(os.chmod, mount / "file", 0o644))

    thread = threading.Thread(target=change_mode)
    thread.start()
    for server_id in REPLACED_IDS:
        replace_server(deployment, server_id)
    time.sleep(2)
    stop_event.set()
    thread.join()
    print(f"{chmod_results.count(None)} of {len(chmod_results)} chmod calls succeeded")
    error_name = capture_result(lock_file, mount / "file")
    check_condition(error_name is None, f"flock gave {error_name}")
    waiters = [start_process(capture_result, create_files, mount / f"d{index}") for index in range(8)]
    error_names = [wait() for wait in waiters]
    check_condition(not any(error_names), f"the creates gave {error_names}")


run_reproduction(use_mount_after_replacement)
