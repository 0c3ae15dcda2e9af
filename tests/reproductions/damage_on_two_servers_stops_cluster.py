"""Damage on two of three servers stops the cluster, although every row has two intact copies.

Each case stops the servers after a checkpoint, damages two of them, starts all, and runs `scrub`:

- manifest: the first bytes of the store's manifest are overwritten.
- journal: the first batch of the journal, which a checkpoint has since trimmed, is overwritten.
- sector: 4 KiB of an xattr are zeroed, in adjacent shards, on disks without room for a copy of the store.

Expected: after each case, all xattrs can be read within 60 s. With --control, only server 0 is damaged.
The arguments may name the cases to run.
"""
import itertools
import os
import shutil
import subprocess
import sys
import time

from damage_in_different_shards_stops_cluster import count_readable_values
from harness import CLI, check_condition, create_probe_files, run_reproduction, wait_until

SHARD_SHIFT = 52
SECTOR_SIZE = 4096


def overwrite_bytes(path, offset, contents):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(contents)


def damage_manifest(data_path, _value):
    overwrite_bytes(max(data_path.glob("store/MANIFEST-*")), 0, b"corrupt")


def damage_journal(data_path, _value):
    overwrite_bytes(min(data_path.glob("journal/*.segment")), SECTOR_SIZE, b"corrupt")


def damage_sector(data_path, value):
    for path in data_path.glob("store/*.sst"):
        if (offset := path.read_bytes().find(value[30000:30032])) >= 0:
            overwrite_bytes(path, offset // SECTOR_SIZE * SECTOR_SIZE, bytes(SECTOR_SIZE))
    with open(data_path / "other-program", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(data_path).free - (30 << 20))


CASES = {"manifest": damage_manifest, "journal": damage_journal, "sector": damage_sector}


def damage_two_servers(deployment):
    deployment.initialize_cluster()
    data_paths = [directory / "data" for directory in deployment.server_directories]
    for path in data_paths:
        path.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=0700", "tmpfs", path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        values = {inode: os.urandom(60000) for inode in create_probe_files(client)}
        for inode, value in values.items():
            client.setxattr(inode, "user.value", value)
        inodes = next(pair for pair in itertools.pairwise(sorted(values))
                      if (pair[1] >> SHARD_SHIFT) - (pair[0] >> SHARD_SHIFT) == 1)
    for name in [name for name in CASES if name in sys.argv] or CASES:
        time.sleep(13)
        with deployment.open_client() as client:
            client.chmod_many(list(values), 0o600 + len(name))  # The next batch of a journal records its trim.
        time.sleep(1)
        deployment.stop_servers()
        for server_id in range(1 if "--control" in sys.argv else 2):
            CASES[name](data_paths[server_id], values[inodes[server_id]])
        deployment.start_servers()
        wait_until(deployment.is_serving, 15)
        subprocess.run([CLI, "scrub", "--quiet"], timeout=120)
        time.sleep(10)
        wait_until(lambda: count_readable_values(deployment, values) == 64, 50)
        readable_count = count_readable_values(deployment, values)
        check_condition(readable_count == 64, f"{name}: {readable_count} of 64 xattrs are readable")
    for directory in deployment.server_directories:
        print(*(line for line in (directory / "server.log").read_text().splitlines() if "repair" in line), sep="\n")


run_reproduction(damage_two_servers)
