"""A server with a damaged store never rebuilds on a low disk, because its own `damaged-*` files take the space.

1. Server 0 of 3 has a tmpfs of 1.5 GiB. Store 500 MiB of xattrs, and stop server 0 after a checkpoint.
2. Another program's file leaves 200 MiB available. Record damage that is in no page, so that
   server 0 cannot repair its store in place. Start it, and run `scrub`.

Expected: server 0 rebuilds, and is `up` within 120 s (OPS-6). With --control, the script deletes `damaged-*`.
"""
import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import check_condition, create_probe_files, run_reproduction, wait_until


def is_store_settled(data_path):
    names = set(os.listdir(data_path / "store"))
    time.sleep(11)
    return names == set(os.listdir(data_path / "store"))


def run_scenario(deployment):
    def get_status():
        return deployment.run_cli("cluster", "status", check=False).stdout

    def write_file(index):
        client.setxattr(client.create(f"/d{index % 64}/{index}"), "user.value", os.urandom(65536))

    deployment.initialize_cluster(checkpoint_mib=16)
    data_path = deployment.server_directories[0] / "data"
    data_path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1536m,mode=0700", "tmpfs", data_path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    client = deployment.open_client()
    create_probe_files(client)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(write_file, range(500 * 16)))
    time.sleep(13)
    # A compaction's files would later free their space.
    if not wait_until(lambda: is_store_settled(data_path), 90):
        raise RuntimeError("the store of server 0 keeps changing")
    deployment.stop_servers(0)
    with open(data_path / "other", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(data_path).free - (200 << 20))
    (data_path / "store/DAMAGED").write_text("a read that failed once")
    deployment.start_servers(0)
    wait_until(deployment.is_serving, 15)
    log_path = deployment.server_directories[0] / "server.log"
    # A scrub skips the replicas that are behind.
    if not wait_until(lambda: deployment.run_cli("scrub", check=False) and "starting empty" in log_path.read_text(),
                      90):
        raise RuntimeError(f"server 0 did not discard its store: {log_path.read_text()[-1000:]}")
    if "--control" in sys.argv:
        for path in data_path.glob("damaged-*"):
            shutil.rmtree(path)
    is_up = wait_until(lambda: re.search(r"(?m)^ +0 .* up ", get_status()), 120)
    print(get_status(), log_path.read_text()[-2000:])
    subprocess.run(["du", "-sm", *data_path.iterdir()])
    check_condition(is_up, f"server 0 is up 120 s after it found the damage: {is_up}")


run_reproduction(run_scenario)
