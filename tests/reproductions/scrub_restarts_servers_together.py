"""A scrub that finds damage on two servers restarts both at once, which stops every shard.

1. Start 3 servers, and store 160 files with an incompressible xattr each. Stop them after a checkpoint.
2. Flip one bit of an xattr of one file on server 0, and of a file of another shard on server 1. Start the servers.
3. Run `scrub`.

Expected: by their logs, one server restarts only after the other has repaired its store. All xattrs can then be read.
With --control, only server 0 is damaged.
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


def read_restart_times(server_directory):
    """Returns the logged times of the restart and of the end of the store's repair, as far as they exist."""
    times = []
    for line in (server_directory / "server.log").read_text().splitlines():
        if len(times) < 2 and ("; restarting", "repaired the store")[len(times)] in line:
            times.append(line.split()[0])
    return times


def scrub_damaged_servers(deployment):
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
    if any(map(read_restart_times, directories)):
        raise MissedRaceError("a server found its damage before the scrub")
    print(deployment.run_cli("scrub", "--quiet", check=False).stdout)
    wait_until(lambda: all(len(read_restart_times(directory)) == 2 for directory in directories), 120)
    restarts = sorted(map(read_restart_times, directories))
    if not all(restarts):
        raise MissedRaceError(f"the scrub skipped a damaged replica; restarts: {restarts}")
    with deployment.open_client() as client:
        readable_count = sum(client.getxattr(inode, "user.value") == value for inode, value in values.items())
    times = sum(restarts, [])
    check_condition(len(times) == 2 * len(directories) and times == sorted(times) and readable_count == len(values),
                    f"restarts: {restarts}; {readable_count} of {len(values)} xattrs are readable")


run_reproduction(scrub_damaged_servers)
