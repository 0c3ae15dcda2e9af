"""After `add-server`, a server cannot free the copies that it gave away, and refuses growth although its data fits.

Steps: start 2 servers with 6 shards and failure_tolerance 0. Server 0 has a tmpfs of 2,080 MiB. Store 700 MiB in shard
2, which server 0 holds, and 700 MiB in shard 3. No disk is low. Add a server: server 0 gives away shard 2 and gains
shard 3, as a server of a larger cluster exchanges most of its shards. Its disk has room for the old and the new copy.
Expected: within 40 s of the change, server 0 holds 700 MiB again, and a create in shard 3 succeeds.
With --control, its tmpfs has 2,600 MiB. The script needs about 3 GiB of memory and 3 GiB of disk.
"""
import itertools
import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from harness import BASE_PORT, capture_result, check_condition, run_reproduction, wait_until

HOME_SHARD_BIT_OFFSET = 52
FILE_COUNT = 700 * 16


def get_shard(inode):
    return inode >> HOME_SHARD_BIT_OFFSET


def describe_disk(data_path):
    sizes = [capture_result(os.path.getsize, path) for path in (data_path / "store").glob("*.sst")]
    table_bytes = sum(size for size in sizes if isinstance(size, int))
    return f"tables {table_bytes >> 20} MiB, available {shutil.disk_usage(data_path).free >> 20} MiB"


def write_files(client, directories):
    def write_file(index):
        inode = client.create((directories[index % len(directories)], str(index)))
        while capture_result(client.setxattr, inode, "user.value", os.urandom(65536)) == "ENOSPC":
            time.sleep(0.2)

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(write_file, range(FILE_COUNT)))


def add_server(deployment):
    deployment.run_cli("cluster", "init", "--directory", deployment.cluster_directory, "--hosts", "127.0.0.1,127.0.0.1",
                       "--base-port", BASE_PORT, "--shards", 6, "--failure-tolerance", 0)
    deployment.server_directories = [deployment.cluster_directory / f"server-{index}" for index in range(2)]
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        text = re.sub(r"(?m)^realtime_threads .*", "realtime_threads = false", path.read_text())
        path.write_text(re.sub(r"(?m)^checkpoint_mib .*", "checkpoint_mib = 16", text))
    data_path = deployment.server_directories[0] / "data"
    data_path.mkdir(exist_ok=True)
    size_mib = 2600 if "--control" in sys.argv else 2080
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=0700", "tmpfs", data_path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    client = deployment.open_client()
    inodes = [client.mkdir(f"/d{index}") for index in range(600)]
    directories = {shard: [inode for inode in inodes if get_shard(inode) == shard] for shard in (2, 3)}
    for shard in (2, 3):
        write_files(client, directories[shard])
    time.sleep(11)
    names = map("probe-{}".format, itertools.count())
    result = capture_result(client.create, (directories[2][0], next(names)))
    print(f"before the change: {describe_disk(data_path)}; a create returns {result}")
    if isinstance(result, str):
        raise RuntimeError(f"a create returned {result} before the change")

    deployment.run_cli("cluster", "add-server", "--directory", deployment.cluster_directory, "--hosts", "127.0.0.1")
    deployment.server_directories.append(deployment.cluster_directory / "server-2")
    deployment.start_servers(2)
    print(deployment.run_cli("cluster", "wait", "--directory", deployment.cluster_directory).stdout.strip())
    time.sleep(3)
    is_writable = wait_until(
        lambda: time.sleep(1) or isinstance(capture_result(client.create, (directories[3][0], next(names))), int), 40)
    print(deployment.run_cli("cluster", "status", check=False).stdout, deployment.list_server_exits())
    check_condition(is_writable,
                    f"after the change, a create returns "
                    f"{capture_result(client.create, (directories[3][0], next(names)))}; "
                    f"{describe_disk(data_path)}")


run_reproduction(add_server)
