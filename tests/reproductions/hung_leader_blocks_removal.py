"""`remove-server` on a server with a hung disk never ends, and that server's shards then refuse all writes.

1. Start 4 servers; the data/ of server 3 is on an ext4 loop device. Freeze that file system while no client writes.
2. Run `cluster remove-server 3`. 3. Write 64 KiB xattrs to 64 files, up to 256 MiB, and wait 30 s for the command.

Expected: the healthy servers take over the shards of server 3, every write succeeds, and the change completes.
With --control, clients write between the freeze and the command.
"""
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (CLI, capture_result, check_condition, count_successes, create_probe_files, run_reproduction,
                     wait_until)


def mount_loop_device(deployment, data_path):
    image_path = deployment.root / "disk.img"
    data_path.mkdir(exist_ok=True)
    subprocess.run(["truncate", "-s", "2G", image_path], check=True)
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, data_path], check=True)


def write_xattrs(client, inodes):
    """Writes 256 MiB, and stops after the first round with a failed call."""
    def write_xattr(inode):
        return capture_result(client.setxattr, inode, "user.value", os.urandom(65536))

    with ThreadPoolExecutor(16) as executor:
        for _ in range(64):
            if any(list(executor.map(write_xattr, inodes))):
                return


def run_scenario(deployment):
    def get_status():
        return deployment.run_cli("cluster", "status", check=False).stdout

    deployment.initialize_cluster(4, checkpoint_mib=8)
    data_path = deployment.server_directories[3] / "data"
    mount_loop_device(deployment, data_path)
    deployment.start_servers()
    deployment.wait_for_cluster()
    client = deployment.open_client(timeout=10)
    inodes = create_probe_files(client)
    time.sleep(8)  # The totals and the rows of grant holders settle, so that no shard commits.
    # This process thaws the file system when its input closes, even if the scenario is killed.
    thaw_process = subprocess.Popen(["sh", "-c", 'read line; fsfreeze -u "$0" 2>/dev/null', data_path],
                                    stdin=subprocess.PIPE, start_new_session=True)
    subprocess.run(["fsfreeze", "-f", data_path], check=True)
    if "--control" in sys.argv:
        wait_until(lambda: client.chmod_many(inodes, 0o600) and re.search(r"(?m)^ +3 +\S+ +\w+ +0 ", get_status()), 30)
    subprocess.Popen([CLI, "cluster", "remove-server", "--directory", deployment.cluster_directory, "3"])
    if not wait_until(lambda: re.search("in progress|removed", get_status()), 30):
        raise RuntimeError("the change of membership did not begin")
    write_xattrs(client, inodes)
    is_complete = wait_until(lambda: "in progress" not in get_status(), 30)
    print(get_status())
    count = count_successes(client.chmod_many(inodes, 0o644))
    thaw_process.communicate()
    check_condition(is_complete, f"the change is complete: {is_complete}")
    check_condition(count == len(inodes), f"{count} of {len(inodes)} files are writable")


run_reproduction(run_scenario)
