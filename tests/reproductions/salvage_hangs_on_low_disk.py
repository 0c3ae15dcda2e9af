"""A server with a damaged store never starts again if its disk has less room than its store occupies.

1. Server 0 of 3 has a tmpfs of 1 GiB. Store 190 MiB of xattrs, and stop server 0 after a checkpoint.
2. Another program's file leaves 120 MiB available. Record damage that is in no page, so that
   server 0 cannot repair its store in place. Start it, and run `scrub`.

Expected: server 0 rebuilds, and is `up` within 60 s (OPS-6). With --control, the other file is absent.
"""
import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CLI, check_condition, create_probe_files, run_reproduction, wait_until


def run_scenario(deployment):
    deployment.initialize_cluster(checkpoint_mib=16)
    data_path = deployment.server_directories[0] / "data"
    data_path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=0700", "tmpfs", data_path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    client = deployment.open_client()
    create_probe_files(client)

    def write_file(index):
        client.setxattr(client.create(f"/d{index % 64}/{index}"), "user.value", os.urandom(65536))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(write_file, range(190 * 16)))
    time.sleep(13)
    deployment.stop_servers(0)
    if "--control" not in sys.argv:
        with open(data_path / "other", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(data_path).free - (120 << 20))
    (data_path / "store/DAMAGED").write_text("a read that failed once")
    deployment.start_servers(0)
    wait_until(deployment.is_serving, 15)
    subprocess.Popen([CLI, "scrub", "--quiet"])
    log_path = deployment.server_directories[0] / "server.log"
    if not wait_until(lambda: "is damaged" in log_path.read_text(), 30):
        raise RuntimeError("server 0 found no damage")

    def get_status():
        return deployment.run_cli("cluster", "status", check=False).stdout

    is_up = wait_until(lambda: re.search(r"(?m)^ +0 .* up ", get_status()), 60)
    print(get_status(), log_path.read_text()[-2000:])
    subprocess.run(["du", "-sm", *data_path.iterdir()])
    check_condition(is_up, f"server 0 is up 60 s after it found the damage: {is_up}")


run_reproduction(run_scenario)
