"""A process that hung during its start ends its healthy successor, if it hangs for 100 times their starts' distance.

1. Restart server 2 of 3, and pause it (SIGSTOP) before it is confirmed.
2. After 0.3 s, start server 2 from its server.toml in another directory, with other listen ports.
3. Resume the earlier process 90 s after the later one leads shards.

Expected, as guide/operations.md says: the earlier process exits with code 3, and the later one keeps running.
With --control, it resumes after 2 s.
"""
import re
import signal
import subprocess
import sys
import time

from harness import (BASE_PORT, PREFIX, MissedRaceError, check_condition, create_probe_files, run_reproduction,
                     wait_until)

PAUSE_S = 90


def run_two_processes(deployment):
    deployment.start_cluster()
    with deployment.open_client() as client:
        create_probe_files(client)
    deployment.stop_servers(2)
    log_path = deployment.server_directories[2] / "server.log"
    log_path.unlink()
    deployment.start_servers(2)
    wait_until(lambda: "connected to" in log_path.read_text(), 30)
    earlier_process = deployment.server_processes[2]
    earlier_process.send_signal(signal.SIGSTOP)
    if ": up, leading" in log_path.read_text():
        raise MissedRaceError("the earlier process was up before the pause")
    time.sleep(0.3)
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
    time.sleep(2 if "--control" in sys.argv else PAUSE_S)
    earlier_process.send_signal(signal.SIGCONT)
    wait_until(lambda: later_process.poll() is not None, 15)
    check_condition(later_process.poll() is None, f"exit code of the earlier process: {earlier_process.poll()}; "
                                                  f"of the later process: {later_process.poll()}")


run_reproduction(run_two_processes)
