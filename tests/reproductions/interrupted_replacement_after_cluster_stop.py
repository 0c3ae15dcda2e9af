"""`cluster start` fails after an interrupted `replace-server` of a broken server, if all servers have stopped.

1. Kill server 2, and make its data directory a dangling symlink, as after the loss of its disk.
2. Interrupt `replace-server 2` once a server has logged the new membership, before it has written server-3.
3. Stop all servers, as a reboot does. Run `cluster start` and `cluster wait`, twice.

Expected: the change completes ("Interrupting it does not stop the change").
With --control, the servers are not stopped.
"""
import shutil
import signal
import subprocess
import sys

from harness import CLI, MissedRaceError, check_condition, pause_when, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster()
    directory = deployment.cluster_directory
    deployment.stop_servers(2, signal_number=signal.SIGKILL)
    shutil.rmtree(directory / "server-2/data")
    (directory / "server-2/data").symlink_to(deployment.root / "lost-disk/data")
    try:
        process = subprocess.Popen([CLI, "cluster", "replace-server", "2", "--directory", directory])
        pause_when(process, lambda: "learned membership" in (directory / "server-0/server.log").read_text())
        process.send_signal(signal.SIGINT)
        process.send_signal(signal.SIGCONT)
        if (directory / "server-3").exists():
            raise MissedRaceError("the command has already written the new server's files")
        process.wait()
        if "--control" not in sys.argv:
            deployment.stop_servers()
        for _ in range(2):
            print(deployment.run_cli("cluster", "start", "--directory", directory, check=False).stdout)
            result = subprocess.run(["timeout", "20", CLI, "cluster", "wait", "--directory", directory])
        check_condition(result.returncode == 0, f"`timeout 20 fieldlock cluster wait` exited with {result.returncode}")
    finally:
        deployment.run_cli("cluster", "stop", "--directory", directory)


run_reproduction(run_scenario)
