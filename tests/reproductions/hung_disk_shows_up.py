"""A server whose disk has hung for 30 s is `up` and ready, so stopping another one ends all writes.

1. Start 3 servers; the data/ of server 2 is on an ext4 loop device. Freeze that file system (fsfreeze).
2. Write for 30 s. Read `cluster status` and /readyz of server 2. 3. Stop server 0, and probe 64 writes.

Expected: status does not show server 2 as `up` without a warning, and its /readyz gives 503 ("caught up").
With --control, server 2 is paused instead.
"""
import json
import signal
import subprocess
import sys
import time
import urllib.request

from harness import BASE_PORT, check_condition, count_successes, create_probe_files, run_reproduction


def read_readiness(server_id):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{BASE_PORT + 3 * server_id + 2}/readyz", timeout=2).status
    except OSError as error:
        return getattr(error, "code", "no answer")


def freeze_disk(deployment):
    deployment.initialize_cluster()
    data_path, image_path = deployment.server_directories[2] / "data", deployment.root / "disk.img"
    data_path.mkdir(exist_ok=True)
    subprocess.run(["truncate", "-s", "2G", image_path], check=True)
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, data_path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    client = deployment.open_client(timeout=5)
    inodes = create_probe_files(client)
    # This process thaws the file system when its input closes, even if the scenario is killed.
    thaw_process = subprocess.Popen(["sh", "-c", 'read line; fsfreeze -u "$0" 2>/dev/null', data_path],
                                    stdin=subprocess.PIPE, start_new_session=True)
    if "--control" in sys.argv:
        deployment.server_processes[2].send_signal(signal.SIGSTOP)
    else:
        subprocess.run(["fsfreeze", "-f", data_path], check=True)
    for index in range(60):
        client.chmod_many(inodes, 0o600 + index)
        time.sleep(0.5)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    report = json.loads(deployment.run_cli("cluster", "status", "--json", check=False).stdout)["servers"][2]
    flags = [key for key, value in report.items() if value is True]
    check_condition(report["state"] != "up" or flags, f"server 2 is {report['state']}, with the flags {flags}")
    readiness = read_readiness(2)
    check_condition(readiness != 200, f"its /readyz gives {readiness}")
    deployment.stop_servers(0)
    time.sleep(3)
    print(f"after server 0 stops, {count_successes(client.chmod_many(inodes, 0o644))} of 64 writes succeed")
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    thaw_process.communicate()


run_reproduction(freeze_disk)
