"""A server with failure_tolerance 0 that is killed during a repair never starts again, although its store is intact.

1. A single server stores 64 xattrs, and is stopped after a checkpoint. One bit of an xattr is flipped in its table.
2. Start it, and run `scrub`. The server finds the damage, restarts, and corrects the bit.
3. Kill it before the repair has ended, and start it again.

Expected: all 64 xattrs can be read. With --control, the server is not killed.
"""
import os
import signal
import subprocess
import sys
import time

from harness import (CLI, MissedRaceError, capture_result, check_condition, create_probe_files, pause_when,
                     run_reproduction, wait_until)


def flip_bit(store_path, value):
    """Returns the path and the former contents of the table that holds value."""
    for path in store_path.glob("*.sst"):
        contents = path.read_bytes()
        if (offset := contents.find(value[30000:30032])) >= 0:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([contents[offset] ^ 1]), offset)
            return path, contents
    raise RuntimeError("no table holds the xattr")


def run_scenario(deployment):
    deployment.start_cluster(1)
    with deployment.open_client() as client:
        values = {inode: os.urandom(60000) for inode in create_probe_files(client)}
        for inode, value in values.items():
            client.setxattr(inode, "user.value", value)
    time.sleep(13)
    deployment.stop_servers()
    store_path = deployment.server_directories[0] / "data/store"
    table_path, intact_contents = flip_bit(store_path, values[min(values)])
    deployment.start_servers()
    deployment.wait_for_cluster()
    subprocess.Popen([CLI, "scrub", "--quiet"])
    pause_when(deployment.server_processes[0], lambda: table_path.read_bytes() == intact_contents)
    if "--control" in sys.argv:
        deployment.server_processes[0].send_signal(signal.SIGCONT)
    else:
        deployment.stop_servers(signal_number=signal.SIGKILL)
        if not (store_path / "DAMAGED").exists():
            raise MissedRaceError("the repair ended before the kill")
        deployment.start_servers()
    wait_until(lambda: deployment.list_server_exits() or deployment.is_serving(), 30)
    exits = deployment.list_server_exits()
    check_condition(not exits, f"server exits: {exits}")
    if not exits:
        with deployment.open_client() as client:
            readable_count = sum(capture_result(client.getxattr, inode, "user.value") == value
                                 for inode, value in values.items())
        check_condition(readable_count == 64, f"{readable_count} of 64 xattrs are readable")


run_reproduction(run_scenario)
