"""A crash while a repair syncs the table that it has cleared makes harmless damage unrepairable.

1. A single server stores 20,000 files in one checkpoint, and is stopped. Zero a sector of the table's Bloom filter.
2. Start the server and run `scrub`. The server finds the damage, restarts, and clears the filter.
3. `strace` sends SIGKILL when the server syncs that table. Start the server again.

Expected: the repair finishes without loss, so the server lists all files. With --control, it is not killed.
"""
import os
import subprocess
import sys
import time

from harness import CLI, PREFIX, check_condition, run_reproduction, wait_until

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


def run_scenario(deployment):
    deployment.start_cluster(1)
    with deployment.open_client() as client:
        client.create_many([f"/{index}" for index in range(FILE_COUNT)])
    time.sleep(13)
    deployment.stop_servers()
    directory = deployment.server_directories[0]
    log_path = directory / "server.log"
    table_path = max(directory.glob("data/store/*.sst"), key=lambda path: path.stat().st_size)
    sector_index = read_data_size(table_path.read_bytes()) // SECTOR_SIZE + 2
    with open(table_path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(SECTOR_SIZE), sector_index * SECTOR_SIZE)
    is_control = "--control" in sys.argv
    injection = [] if is_control else ["-e", "inject=fdatasync:signal=KILL"]
    with open(log_path, "ab") as log_file:
        deployment.server_processes[0] = subprocess.Popen(
            ["strace", "-f", "-o", os.devnull, "-P", table_path, "-e", "trace=fdatasync", *injection,
             PREFIX / "bin/fieldlockd", "--config", directory / "server.toml"], stderr=log_file)
    wait_until(lambda: deployment.list_server_exits() or deployment.is_serving(), 120)
    subprocess.Popen([CLI, "scrub", "--quiet"])
    if not wait_until(lambda: "repairing the store" in log_path.read_text(), 120):
        raise RuntimeError("the server found no damage")
    if not is_control:
        deployment.server_processes[0].wait()
        deployment.start_servers()
    wait_until(lambda: deployment.list_server_exits() or deployment.is_serving(), 120)
    print(log_path.read_text()[-1500:])
    has_exited = bool(deployment.list_server_exits())
    check_condition(not has_exited, f"the server refuses to start after the repair: {has_exited}")
    if not has_exited:
        with deployment.open_client() as client:
            name_count = len(client.listdir("/"))
        check_condition(name_count == FILE_COUNT, f"the listing has {name_count} of {FILE_COUNT} names")


run_reproduction(run_scenario)
