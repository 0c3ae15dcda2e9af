"""A backup fails although every shard has an intact running copy, because one bad block excludes its whole server.

1. Start 3 servers, and store 160 files with an incompressible xattr each. Stop them after a checkpoint.
2. Flip one bit of an xattr of one file on server 0, and of a file of another shard on server 1. Start the servers.
3. Stop server 2, as if its host had failed. Every shard still serves. Run `backup` three times.

Expected: a backup succeeds, since it "continues from another replica". With --control, only server 0 is damaged.
"""
import itertools
import os
import sys

from harness import MissedRaceError, check_condition, run_reproduction, wait_until

SHARD_BIT_OFFSET = 52


def find_value(server_directory, value):
    """Returns the table and the offset of a byte in the middle of value, or None."""
    for path in (server_directory / "data/store").glob("*.sst"):
        try:
            if (offset := path.read_bytes().find(value[30000:30032])) >= 0:
                return path, offset
        except FileNotFoundError:
            pass
    return None


def back_up_damaged_servers(deployment):
    deployment.start_cluster()
    values = {}
    with deployment.open_client() as client:
        for index in range(32):
            parent = client.mkdir(f"/d{index}")
            for name in "abcde":
                inode = client.create((parent, name))
                values[inode] = os.urandom(60000)
                client.setxattr(inode, "user.value", values[inode])
    # A starting server reads the blocks at both ends of each shard, and the end of each table.
    shards = [list(inodes) for _, inodes in itertools.groupby(sorted(values), lambda inode: inode >> SHARD_BIT_OFFSET)]
    directories = deployment.server_directories[:1 if "--control" in sys.argv else 2]
    damaged_values = dict(zip(directories, (values[inodes[len(inodes) // 2]] for inodes in shards[1::6])))
    assert wait_until(lambda: all(find_value(*pair) for pair in damaged_values.items()), 60)
    deployment.stop_servers()
    for directory, value in damaged_values.items():
        path, offset = find_value(directory, value)
        with open(path, "r+b") as file:
            file.seek(offset)
            file.write(bytes([value[30000] ^ 1]))
    deployment.start_servers()
    deployment.wait_for_cluster()
    deployment.stop_servers(2)
    assert wait_until(deployment.is_serving, 60)
    if any("; restarting" in (directory / "server.log").read_text() for directory in directories):
        raise MissedRaceError("a server found its damage before the backup")
    results = [deployment.run_cli("backup", "--quiet", deployment.root / f"{index}.backup", check=False)
               for index in range(3)]
    print(*(result.stdout for result in results), deployment.run_cli("cluster", "status", check=False).stdout, sep="")
    check_condition(any(result.returncode == 0 for result in results),
                    f"the backups exited with {[result.returncode for result in results]}: {results[-1].stdout}")


run_reproduction(back_up_damaged_servers)
