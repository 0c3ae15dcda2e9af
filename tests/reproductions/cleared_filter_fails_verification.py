"""After a repair has cleared a page of a Bloom filter, one flipped bit in that table's checksums is fatal.

1. A single server stores 20,000 files in one checkpoint, and is stopped. Zero a sector of the table's Bloom filter.
2. Start the server and run `scrub`. It repairs the store without loss. Stop it.
3. Flip one bit in the table's file `N.checksums`, and start the server.

Expected: either damage costs nothing, so the server lists all files. With --control, the filter is not damaged.
"""
import os
import sys
import time

from harness import check_condition, run_reproduction, wait_until

SECTOR_SIZE = 4096
FILE_COUNT = 20000


def read_data_size(contents):
    """Returns the table property rocksdb.data.size. The filter follows the data blocks."""
    offset = contents.rindex(b"ata.size") + len(b"ata.size")
    size = 0
    for index, byte in enumerate(contents[offset:offset + 10]):
        size |= (byte & 0x7F) << (7 * index)
        if byte < 0x80:
            return size


def overwrite_bytes(path, offset, contents):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), contents, offset)


def run_scenario(deployment):
    deployment.start_cluster(1)
    with deployment.open_client() as client:
        client.create_many([f"/{index}" for index in range(FILE_COUNT)])
    time.sleep(13)
    deployment.stop_servers()
    directory = deployment.server_directories[0]
    table_path = max(directory.glob("data/store/*.sst"), key=lambda path: path.stat().st_size)
    if "--control" not in sys.argv:
        sector_index = read_data_size(table_path.read_bytes()) // SECTOR_SIZE + 2
        overwrite_bytes(table_path, sector_index * SECTOR_SIZE, bytes(SECTOR_SIZE))
        deployment.start_servers()
        deployment.wait_for_cluster()
        deployment.run_cli("scrub", check=False)
        if not wait_until(lambda: "without loss" in (directory / "server.log").read_text(), 30):
            raise RuntimeError("the filter was not repaired: " + (directory / "server.log").read_text())
        deployment.wait_for_cluster()
        deployment.stop_servers()
    checksum_path = table_path.with_suffix(".checksums")
    overwrite_bytes(checksum_path, 0, bytes([checksum_path.read_bytes()[0] ^ 1]))
    deployment.start_servers()
    wait_until(lambda: deployment.list_server_exits() or deployment.is_serving(), 30)
    exits = deployment.list_server_exits()
    check_condition(not exits, f"server exits: {exits}")
    if not exits:
        with deployment.open_client() as client:
            name_count = len(client.listdir("/"))
        check_condition(name_count == FILE_COUNT, f"the listing has {name_count} of {FILE_COUNT} names")


run_reproduction(run_scenario)
