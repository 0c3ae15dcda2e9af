"""One corrupt byte on each of two servers, in different shards, stops every shard for good.

1. Start 3 servers, and store 64 files with an incompressible xattr each. Stop them after a checkpoint.
2. Invert a byte of the xattr of one file on server 0, and of a file of another shard on server 1. Each row still has
   two intact copies. Start the servers, and run the monthly `scrub`.

Expected: within 40 s, all 64 xattrs can be read.
With --control, only server 0 is damaged. With --three, server 2 is damaged too, in a third shard, and the manual's
remedy (delete data/rebuilding) is applied if the cluster does not serve.
"""
import os
import subprocess
import sys
import time

from harness import CLI, capture_result, check_condition, create_probe_files, run_reproduction, wait_until


def flip_bits(server_directory, value, mask):
    for path in (server_directory / "data/store").glob("*.sst"):
        if (offset := path.read_bytes().find(value[1000:1032])) >= 0:
            with open(path, "r+b") as file:
                file.seek(offset)
                return file.write(bytes([value[1000] ^ mask]))
    raise RuntimeError(f"no table of {server_directory.name} holds the value")


def count_readable_values(deployment, values):
    with deployment.open_client(timeout=2) as client:
        if capture_result(client.stat, "/") == "EAGAIN":
            return 0
        return sum(capture_result(client.getxattr, inode, "user.value") == value for inode, value in values.items())


def select_distant_inodes(inodes):
    """An inode number begins with its shard. damage_in_adjacent_shards_stops_shard.py has the other case."""
    return sorted(inodes)[10::21]


def damage_different_shards(deployment, select_inodes=select_distant_inodes, mask=0xFF):
    deployment.start_cluster()
    with deployment.open_client() as client:
        values = {inode: os.urandom(60000) for inode in create_probe_files(client)}
        for inode, value in values.items():
            client.setxattr(inode, "user.value", value)
    inodes = select_inodes(values)
    time.sleep(13)
    deployment.stop_servers()
    for server_id in range(1 if "--control" in sys.argv else 3 if "--three" in sys.argv else 2):
        flip_bits(deployment.server_directories[server_id], values[inodes[server_id]], mask)
    deployment.start_servers()
    wait_until(deployment.is_serving, 15)
    subprocess.Popen([CLI, "scrub", "--quiet"])
    time.sleep(5)
    wait_until(lambda: count_readable_values(deployment, values) == 64, 35)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    if "--three" in sys.argv and not deployment.is_serving():
        deployment.stop_servers()
        for directory in deployment.server_directories:
            (directory / "data/rebuilding").unlink(missing_ok=True)
        deployment.start_servers()
        print("after the remedy, every shard serves:", wait_until(deployment.is_serving, 15))
    readable_count = count_readable_values(deployment, values)
    check_condition(readable_count == 64, f"{readable_count} of 64 xattrs are readable")


if __name__ == "__main__":
    run_reproduction(damage_different_shards)
