"""A server that finds damage during its start can abort, instead of restarting to repair its store.

1. A single server is stopped, and 4 bytes of its manifest are overwritten.
2. Start it. It logs "restarting", and executes itself again. Repeat both steps 150 times.

Expected: each start repairs the store without loss. The fault is a race that ends the process with SIGABRT.
With --control, the file DAMAGED exists already, so the repair needs no restart.
"""
import sys

from harness import check_condition, create_probe_files, run_reproduction, wait_until

ROUND_COUNT = 150


def run_scenario(deployment):
    deployment.start_cluster(1)
    with deployment.open_client() as client:
        create_probe_files(client)
    directory = deployment.server_directories[0]
    log_path = directory / "server.log"
    store_path = directory / "data/store"
    exits = []
    for _ in range(ROUND_COUNT):
        deployment.stop_servers()
        with open(store_path / (store_path / "CURRENT").read_text().strip(), "r+b") as file:
            file.seek(40)
            file.write(b"xxxx")
        if "--control" in sys.argv:
            (store_path / "DAMAGED").write_text("corruption")
        log_path.write_text("")
        deployment.start_servers()
        if not wait_until(lambda: deployment.list_server_exits() or deployment.is_serving(), 120):
            raise RuntimeError("the server neither serves nor exits")
        if exits := deployment.list_server_exits():
            print(log_path.read_text())
            break
    check_condition(not exits, f"server exits: {exits}")


run_reproduction(run_scenario)
