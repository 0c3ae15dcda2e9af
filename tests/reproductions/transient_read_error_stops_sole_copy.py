"""After one transient read error, a server with failure_tolerance 0 never starts again, although its store is intact.

1. A single server stores 64 xattrs, and is restarted after a checkpoint.
2. One sector of a table reads wrongly during a `scrub`. The server writes `DAMAGED`.
3. The sector reads correctly again before the server's repair reads it. The script pauses the server for that.

Expected: the server starts, at least when it is started again, and all xattrs can be read, because the repair loses
nothing. With --control, one bit of the sector stays wrong, which is worse damage.
"""
import os
import signal
import subprocess
import sys
import time

from harness import (CLI, MissedRaceError, capture_result, check_condition, create_probe_files, pause_when,
                     run_reproduction, wait_until)


def write_bytes_at(path, offset, data):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), data, offset)


def run_scenario(deployment):
    deployment.start_cluster(1)
    with deployment.open_client() as client:
        values = {inode: os.urandom(60000) for inode in create_probe_files(client)}
        for inode, value in values.items():
            client.setxattr(inode, "user.value", value)
    store_path = deployment.server_directories[0] / "data/store"
    sector = values[min(values)][30000:30512]
    time.sleep(13)
    deployment.stop_servers()
    table_path = next(path for path in store_path.glob("*.sst") if sector in path.read_bytes())
    offset = table_path.read_bytes().find(sector)
    deployment.start_servers()
    deployment.wait_for_cluster()
    write_bytes_at(table_path, offset, bytes(len(sector)))
    subprocess.Popen([CLI, "scrub", "--quiet"])
    server = deployment.server_processes[0]
    pause_when(server, (store_path / "DAMAGED").exists)
    if (store_path / "REPAIRING").exists():
        raise MissedRaceError("the repair began before the pause")
    write_bytes_at(table_path, offset, bytes([sector[0] ^ ("--control" in sys.argv)]) + sector[1:])
    server.send_signal(signal.SIGCONT)

    def has_repair_ended():
        return deployment.list_server_exits() or (not (store_path / "DAMAGED").exists() and deployment.is_serving())

    wait_until(has_repair_ended, 120)
    if deployment.list_server_exits():
        deployment.start_servers()
        wait_until(has_repair_ended, 120)
    exits = deployment.list_server_exits()
    check_condition(not exits, f"server exits: {exits}")
    if exits:
        print("deleting store/DAMAGED, to show that the store is intact")
        (store_path / "DAMAGED").unlink()
        deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        readable_count = sum(capture_result(client.getxattr, inode, "user.value") == value
                             for inode, value in values.items())
    check_condition(readable_count == 64, f"{readable_count} of 64 xattrs are readable")


run_reproduction(run_scenario)
