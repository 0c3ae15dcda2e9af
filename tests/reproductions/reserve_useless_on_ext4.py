"""On ext4, the reserve of a server that is not root is useless once a root process has filled the disk.

Steps: put a cluster of one server on a new ext4 file system of 2 GiB with default options, and run the server as uid
65534, as the systemd unit runs it as its own user. Create 2,000 files. A root process fills the disk once, and then
stops writing. Delete the files one by one, and restart the server.
Expected: the reserve lets the deletes and the restart succeed.
With --control, the process that fills the disk is not root. The script needs root and mkfs.ext4.
"""
import os
import subprocess
import sys
import time
from harness import PREFIX, capture_result, check_condition, run_as_user, run_reproduction, wait_until

SERVER_UID = 65534


def start_server(deployment):
    with open(deployment.root / "server.log", "ab") as log_file:
        deployment.server_processes[0] = subprocess.Popen(
            [PREFIX / "bin/fieldlockd", "--config", deployment.server_directories[0] / "server.toml"],
            stderr=log_file, user=SERVER_UID, group=SERVER_UID, extra_groups=[])
    wait_until(lambda: deployment.server_processes[0].poll() is not None or deployment.is_serving(), 120)
    return deployment.is_serving()


def fill_disk(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for byte_count in (4 << 30, 1 << 20, 4096):
        while capture_result(os.posix_fallocate, descriptor, os.fstat(descriptor).st_size, byte_count) is None:
            pass
    os.close(descriptor)


def use_reserve(deployment):
    image_path = deployment.root / "disk.img"
    deployment.cluster_directory.mkdir()
    subprocess.run(["truncate", "--size", "2G", image_path], check=True)
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, deployment.cluster_directory], check=True)
    deployment.initialize_cluster(1)
    subprocess.run(["chown", "-R", f"{SERVER_UID}:{SERVER_UID}", deployment.cluster_directory], check=True)
    if not start_server(deployment):
        raise RuntimeError("the server does not start: " + (deployment.root / "server.log").read_text())
    paths = [f"/{index}" for index in range(2000)]
    with deployment.open_client(timeout=60) as client:
        client.create_many(paths)
        time.sleep(2)
        run_as_user(SERVER_UID if "--control" in sys.argv else 0, fill_disk,
                    deployment.cluster_directory / "other-program")
        time.sleep(1)
        for delete_count, path in enumerate(paths[:1000], 1):
            if error_name := capture_result(client.unlink, path):
                break
    check_condition(not error_name, f"unlink number {delete_count} returned {error_name}")
    deployment.stop_servers()
    is_serving = start_server(deployment)
    last_line = (deployment.root / "server.log").read_text().splitlines()[-1].replace(str(deployment.root), "")
    check_condition(is_serving, f"after a restart, the last log line is: {last_line}")


run_reproduction(use_reserve)
