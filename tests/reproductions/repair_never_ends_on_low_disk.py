"""A server that repairs its store in place never gets its lost shards back if its disk has less room than they occupy.

1. Server 0 of 3 has a tmpfs of 2 GiB. Store 250 MiB of xattrs. Another program leaves 60 MiB available.
2. A checkpoint stores 192 chmods. Stop server 0, and zero the first sector of that checkpoint's table.
3. Start server 0, and run `scrub`. The repair drops about half of the shards.

Expected: server 0 rebuilds, and is `up` within 60 s (OPS-6). With --control, the other file is absent.
"""
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CLI, check_condition, create_probe_files, pause_when, run_reproduction, wait_until

SECTOR_SIZE = 4096


def fill_disk(process, data_path, available_bytes):
    """Pauses the server, which would otherwise compact meanwhile. The second file takes the space of its reserve."""
    for index in range(2):
        pause_when(process, lambda: shutil.disk_usage(data_path).free > available_bytes + (110 << 20))
        with open(data_path / f"other-{index}", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(data_path).free - available_bytes)
        process.send_signal(signal.SIGCONT)
        time.sleep(5)


def run_scenario(deployment):
    deployment.initialize_cluster(checkpoint_mib=16)
    data_path = deployment.server_directories[0] / "data"
    data_path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=0700", "tmpfs", data_path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    client = deployment.open_client()
    create_probe_files(client)

    def write_file(index):
        client.setxattr(client.create(f"/d{index % 64}/{index}"), "user.value", os.urandom(65536))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(write_file, range(250 * 16)))
    time.sleep(13)
    if "--control" not in sys.argv:
        fill_disk(deployment.server_processes[0], data_path, 60 << 20)
    table_path = None
    while table_path is None:  # A compaction can consume the table.
        old_tables = set(data_path.glob("store/*.sst"))
        client.chmod_many([f"/d{index % 64}/{index}" for index in range(192)], 0o600)
        time.sleep(13)
        table_path = min((path for path in set(data_path.glob("store/*.sst")) - old_tables
                          if 2 * SECTOR_SIZE < path.stat().st_size < 16 * SECTOR_SIZE), default=None)
    deployment.stop_servers(0)
    with open(table_path, "r+b") as file:
        file.write(bytes(SECTOR_SIZE))
    deployment.start_servers(0)
    wait_until(deployment.is_serving, 15)
    subprocess.Popen([CLI, "scrub", "--quiet"])
    log_path = deployment.server_directories[0] / "server.log"
    if not wait_until(lambda: "is damaged" in log_path.read_text(), 30):
        raise RuntimeError("server 0 found no damage")

    def get_status():
        return deployment.run_cli("cluster", "status", check=False).stdout

    time.sleep(2)
    is_up = wait_until(lambda: re.search(r"(?m)^ +0 .* up ", get_status()), 60)
    print(get_status(), log_path.read_text()[-2000:])
    subprocess.run(["du", "-sm", *data_path.iterdir()])
    check_condition(is_up, f"server 0 is up 60 s after it found the damage: {is_up}")


run_reproduction(run_scenario)
