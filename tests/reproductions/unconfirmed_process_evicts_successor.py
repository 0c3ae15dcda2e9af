"""A process that hung during its start ends the later process with its id, which then is not restarted.

1. Restart server 2 of 3, and pause it (SIGSTOP) before it is confirmed.
2. Start server 2 from its server.toml in another directory, with other listen ports. Wait until it leads shards.
3. Resume the earlier process.

Expected, as guide/operations.md says: the earlier process exits with code 3, and the later one keeps running.
With --control, the earlier process is up before the pause.
"""
import re
import signal
import subprocess
import sys

from harness import BASE_PORT, PREFIX, check_condition, create_probe_files, run_reproduction, wait_until


def run_two_processes(deployment):
    deployment.start_cluster()
    with deployment.open_client() as client:
        create_probe_files(client)
    deployment.stop_servers(2)
    log_path = deployment.server_directories[2] / "server.log"
    log_path.unlink()
    deployment.start_servers(2)
    wait_until(lambda: (": up, leading" if "--control" in sys.argv else "connected to") in log_path.read_text(), 30)
    earlier_process = deployment.server_processes[2]
    earlier_process.send_signal(signal.SIGSTOP)
    directory = deployment.root / "spare-machine"
    directory.mkdir()
    text = (deployment.server_directories[2] / "server.toml").read_text()
    for offset, key in enumerate(("client", "peer", "metrics")):
        text = re.sub(rf"(?m)^{key}_listen_address .*", f'{key}_listen_address = "127.0.0.1:{BASE_PORT + 9 + offset}"',
                      text)
    (directory / "server.toml").touch(mode=0o600)
    (directory / "server.toml").write_text(text)
    with open(directory / "server.log", "wb") as log_file:
        later_process = subprocess.Popen([PREFIX / "bin/fieldlockd", "--config", directory / "server.toml"],
                                         stderr=log_file)
    assert wait_until(lambda: re.search(r": up, leading [1-9]", (directory / "server.log").read_text()), 60)
    earlier_process.send_signal(signal.SIGCONT)
    wait_until(lambda: later_process.poll() is not None, 15)
    check_condition(later_process.poll() is None, f"exit code of the earlier process: {earlier_process.poll()}; "
                                                  f"of the later process: {later_process.poll()}")


run_reproduction(run_two_processes)
