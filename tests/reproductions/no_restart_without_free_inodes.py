"""A server cannot restart after another program has filled its disk with small files, and status does not warn.

Steps: put the directory of server 2 on a tmpfs of 1 GiB with 300 inodes. Another program creates empty files until it
gets ENOSPC. Restart server 2.
Expected: "a reserve lets deletes and a restart succeed".
With --control, the other program fills the bytes of the file system with one file instead.
"""
import json
import shutil
import subprocess
import sys
import time

from harness import capture_result, check_condition, run_reproduction, wait_until


def restart_server(deployment):
    deployment.initialize_cluster()
    directory = deployment.server_directories[2]
    config_path = shutil.copy(directory / "server.toml", deployment.root)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1G,nr_inodes=300", "tmpfs", directory], check=True)
    shutil.copy(config_path, directory)
    (directory / "first-start").touch()
    deployment.start_servers()
    deployment.wait_for_cluster()

    def read_report():
        return json.loads(deployment.run_cli("cluster", "status", "--json", check=False).stdout)["servers"][2]

    def fill_disk():
        if "--control" in sys.argv:
            subprocess.run(["dd", "if=/dev/zero", f"of={directory}/other", "bs=1M"], stderr=subprocess.DEVNULL)
        else:
            for index in range(300):
                capture_result((directory / f"other-{index}").touch)

    fill_disk()
    time.sleep(1)
    print(f"before the restart, is_disk_low of server 2 is {read_report()['is_disk_low']}")
    deployment.stop_servers(2)
    deployment.start_servers(2)
    is_up = wait_until(lambda: read_report()["state"] == "up", 15)
    check_condition(is_up, f"server 2 is {read_report()['state']}; server exits: {deployment.list_server_exits()}")


run_reproduction(restart_server)
