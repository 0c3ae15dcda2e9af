"""With few free inodes, the copy of a damaged store waits forever, although a rebuild would fit.

1. Server 0 of 3 has its data on a tmpfs. Stop it, and leave 25 inodes free, besides that of its reserve.
2. Write store/DAMAGED, as a transient read error does. Start the server.

Expected: it serves again, or exits with an error. With --control, 500 inodes are free.
"""
import subprocess
import sys
import time

from harness import capture_result, check_condition, create_probe_files, run_reproduction, wait_until


def run_scenario(deployment):
    deployment.initialize_cluster()
    data_path = deployment.server_directories[0] / "data"
    data_path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,nr_inodes=1500", "tmpfs", data_path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        create_probe_files(client)
    time.sleep(13)
    deployment.stop_servers(0)
    (data_path / "store/DAMAGED").write_text("a transient read error")
    for index in range(1500):
        capture_result((data_path / f"filler-{index}").touch)
    for index in range(500 if "--control" in sys.argv else 25):
        (data_path / f"filler-{index}").unlink()
    log_path = deployment.server_directories[0] / "server.log"
    log_path.write_text("")
    deployment.start_servers(0)

    def has_repair_ended():
        return deployment.list_server_exits() or not (data_path / "store/DAMAGED").exists()

    wait_until(lambda: has_repair_ended() or "waiting for disk space" in log_path.read_text(), 120)
    check_condition(wait_until(has_repair_ended, 30), f"the last log line is {log_path.read_text().splitlines()[-1]}")


run_reproduction(run_scenario)
