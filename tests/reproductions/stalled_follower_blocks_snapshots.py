"""A server whose disk hangs while it catches up takes all snapshot slots, so its replacement never catches up.

Steps (3 servers): create 64 directories with a file each, and wait for a checkpoint. Restart server 2 with an empty
disk (ext4 on a loop device), and let that disk hang (fsfreeze) right after the start. Run `replace-server 2`, start the
new server 3 on a healthy disk, and poll `cluster status`.
Expected: the change completes within 40 s. It needs only servers 0, 1 and 3, and copies a few kilobytes.
With --control, the disk does not hang. The script needs root, mkfs.ext4 and fsfreeze.
"""
import json
import shutil
import signal
import subprocess
import sys
import time
from harness import check_condition, create_probe_files, run_reproduction, wait_until


def wait_for_change(deployment, timeout_s):
    """Returns the seconds until the change of membership is complete, or None after timeout_s."""
    def is_complete():
        status = json.loads(deployment.run_cli("cluster", "status", "--json", check=False).stdout.splitlines()[0])
        return status.get("is_membership_changing") is False and status["membership_version"] > 1

    start_time = time.monotonic()
    if not wait_until(lambda: time.sleep(0.5) or is_complete(), timeout_s):
        return None
    return round(time.monotonic() - start_time, 1)


def replace_stalled_server(deployment):
    deployment.start_cluster()
    with deployment.open_client() as client:
        create_probe_files(client)
    time.sleep(12)
    deployment.stop_servers(2)
    data_path = deployment.server_directories[2] / "data"
    image_path = deployment.root / "disk.img"
    shutil.rmtree(data_path)
    data_path.mkdir()
    subprocess.run(["truncate", "--size", "2G", image_path], check=True)
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, data_path], check=True)
    deployment.start_servers(2)
    if not wait_until((data_path / "identity").exists, 20):
        raise RuntimeError("server 2 has not opened its storage after 20 s")
    time.sleep(0.3)
    is_frozen = "--control" not in sys.argv
    if is_frozen:
        subprocess.run(["fsfreeze", "--freeze", data_path], check=True)
    try:
        time.sleep(3)
        deployment.run_cli("cluster", "replace-server", 2, "--directory", deployment.cluster_directory, "--hosts",
                           "127.0.0.1")
        deployment.server_directories.append(deployment.cluster_directory / "server-3")
        deployment.start_servers(3)
        duration_s = wait_for_change(deployment, 40)
        print(deployment.run_cli("cluster", "status", check=False).stdout)
        check_condition(duration_s is not None,
                        f"the replacement took {duration_s} s" if duration_s
                        else "the replacement is incomplete after 40 s")
        if duration_s is None:
            deployment.server_processes[2].send_signal(signal.SIGKILL)
            print(f"after SIGKILL of server 2, it completes in {wait_for_change(deployment, 20)} s")
    finally:
        if is_frozen:
            subprocess.run(["fsfreeze", "--unfreeze", data_path])


run_reproduction(replace_stalled_server)
