"""A server process that a new one with the same id has superseded still counts toward quorums: split brain.

Steps (3 servers): server 2 hangs (SIGSTOP). Start server 2 again from its server.toml in another directory, with an
empty disk and other listen ports, and wait until it leads shards. The hung process resumes. Pause server 1 and the new
process, and create 64 files. Then pause server 0 and the old process, resume the other two, and stat the files.
Expected: the old process is fenced, so each create either fails or is visible afterwards.
With --control, the hung process is killed and does not resume.
"""
import re
import signal
import subprocess
import sys
import time
from harness import BASE_PORT, PREFIX, check_condition, fieldlock, run_reproduction, wait_until


def open_client(deployment, server_id, timeout_s):
    """Opens a client that connects only to server_id."""
    path = deployment.root / f"client-{server_id}.toml"
    address = f"127.0.0.1:{BASE_PORT + 3 * server_id}"
    path.write_text(re.sub(r"(?s)servers = \[.*?\]", 'servers = [' + ", ".join(
        f'"{address}"' if index == server_id else f'"127.0.0.1:{BASE_PORT + 20 + index}"' for index in range(3)) + "]",
        deployment.config_path.read_text()))
    return fieldlock.Client(str(path), uid=0, gid=0, timeout=timeout_s)


def send_signal(signal_number, *processes):
    for process in processes:
        process.send_signal(signal_number)


def run_two_processes(deployment):
    deployment.start_cluster()
    with deployment.open_client() as client:
        client.mkdir_many(f"/d{index}" for index in range(64))
    server_0, server_1, old_process = (deployment.server_processes[server_id] for server_id in range(3))
    old_process.send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
    directory = deployment.root / "spare-machine"
    directory.mkdir()
    text = (deployment.server_directories[2] / "server.toml").read_text()
    for offset, key in enumerate(("client", "peer", "metrics")):
        text = re.sub(rf"(?m)^{key}_listen_address .*", f'{key}_listen_address = "127.0.0.1:{BASE_PORT + 9 + offset}"',
                      text)
    (directory / "server.toml").touch(mode=0o600)
    (directory / "server.toml").write_text(text)
    with open(directory / "server.log", "wb") as log_file:
        new_process = subprocess.Popen([PREFIX / "bin/fieldlockd", "--config", directory / "server.toml"],
                                       stderr=log_file)
    if not wait_until(lambda: re.search(r"up, leading [1-9]", (directory / "server.log").read_text()), 30):
        print("the second process of server 2 was not admitted")
        return
    send_signal(signal.SIGSTOP, server_1, new_process)
    send_signal(signal.SIGCONT, old_process)
    time.sleep(4)
    paths = [f"/d{index}/acknowledged" for index in range(64)]
    with open_client(deployment, 0, 8) as client:
        results = client.create_many(paths)
    acknowledged_paths = [path for path, result in zip(paths, results) if not isinstance(result, OSError)]
    print(f"{len(acknowledged_paths)} creates were acknowledged")
    send_signal(signal.SIGSTOP, server_0, old_process)
    send_signal(signal.SIGCONT, server_1, new_process)
    time.sleep(4)
    with open_client(deployment, 1, 8) as client:
        absent_count = sum(isinstance(result, FileNotFoundError) for result in client.stat_many(acknowledged_paths))
    check_condition(absent_count == 0, f"{absent_count} of {len(acknowledged_paths)} acknowledged files do not exist")
    old_process.kill()
    send_signal(signal.SIGCONT, server_0)
    time.sleep(5)
    with open_client(deployment, 1, 8) as client:
        absent_count = sum(isinstance(result, FileNotFoundError) for result in client.stat_many(acknowledged_paths))
    print(f"after server 0 has resumed, {absent_count} files do not exist")


run_reproduction(run_two_processes)
