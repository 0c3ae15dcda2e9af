"""A mount of a cluster that has lost some shards goes on writing to a data directory after `bind` has taken it.

Steps: start 5 servers with a failure tolerance of 1, and the default retention. Open 24 files on a mount, and back up.
Kill two servers, so that some shards have no quorum. Restore into a new cluster, and bind the data directory, with
the old mount still running. Write and fsync each file through a new mount. Then write through the old descriptors.
Expected: bind has waited for old mounts to notice it, so the old writes fail and the new mount reads its own bytes.
With --control, no server is killed.
"""
import os
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BASE_PORT, Deployment, capture_result, check_condition, run_reproduction, start_process, wait_until

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 24


def start_named_cluster(root, name, server_count, base_port, *options):
    deployment = Deployment(root)
    deployment.cluster_directory = root / name
    deployment.config_path = root / name / "client.toml"
    os.environ["FIELDLOCK_CONFIG"] = str(deployment.config_path)
    deployment.server_directories = [root / name / f"server-{index}" for index in range(server_count)]
    deployment.run_cli("cluster", "init", "--directory", root / name, "--hosts", ",".join(["127.0.0.1"] * server_count),
                       "--base-port", base_port, "--shards", 64, *options)
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text(re.sub(r"(?m)^realtime_threads .*$", "realtime_threads = false", path.read_text()))
    deployment.start_servers()
    deployment.wait_for_cluster()
    return deployment


def write_and_sync(descriptor, content):
    os.pwrite(descriptor, content, 0)
    os.fsync(descriptor)
    return "ok"


def run_old_job(paths, ready_path, start_path):
    """Opens paths, creates ready_path, and writes to them once start_path exists."""
    descriptors = [os.open(path, os.O_WRONLY) for path in paths]
    ready_path.touch()
    wait_until(start_path.exists, 100)
    with ThreadPoolExecutor(FILE_COUNT) as executor:
        return list(executor.map(lambda descriptor: capture_result(write_and_sync, descriptor, b"old cluster"),
                                 descriptors))


def bind_beside_old_mount(deployment):
    root = deployment.root
    old_cluster = start_named_cluster(root, "old", 5, BASE_PORT, "--failure-tolerance", 1)
    old_mount = old_cluster.start_mount("old-mount", timeout_ms=2000)
    relative_paths = [f"d{index}/file" for index in range(FILE_COUNT)]
    for relative_path in relative_paths:
        (old_mount / relative_path).parent.mkdir()
        (old_mount / relative_path).write_bytes(b"backup time")
    wait_for_old_job = start_process(run_old_job, [old_mount / path for path in relative_paths], root / "ready",
                                     root / "start")
    wait_until((root / "ready").exists, 20)
    old_cluster.run_cli("backup", "-q", root / "tree.backup")
    new_cluster = start_named_cluster(root, "new", 1, BASE_PORT + 15)
    if not IS_CONTROL:
        old_cluster.stop_servers(3, 4, signal_number=signal.SIGKILL)
    new_cluster.run_cli("restore", "-q", root / "tree.backup")
    time.sleep(3)
    print(new_cluster.run_cli("data-directory", "bind", "-q", new_cluster.data_directory).stdout, end="")
    new_mount = new_cluster.start_mount("new-mount")
    for relative_path in relative_paths:
        descriptor = os.open(new_mount / relative_path, os.O_WRONLY)
        write_and_sync(descriptor, b"new cluster")
        os.close(descriptor)
    (root / "start").touch()
    results = wait_for_old_job()
    check_condition("ok" not in results,
                    f"{results.count('ok')} of {FILE_COUNT} writes through the old mount succeeded "
                    "after the bind")
    contents = [capture_result((new_mount / path).read_bytes) for path in relative_paths]
    lost_count = FILE_COUNT - contents.count(b"new cluster")
    check_condition(lost_count == 0, f"{lost_count} files lost the bytes that the new mount had synced; "
                                     f"it reads {set(contents)}")


run_reproduction(bind_beside_old_mount)
