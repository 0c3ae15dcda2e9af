"""OPS-14: a Ctrl-C of a local `cluster add-server` stops the change, and `cluster start` does not continue it.

1. Interrupt `add-server` once a server has logged the new membership, before the command has written server-3.
2. Run `cluster start`, and then `cluster wait`.

Expected: the change completes ("Interrupting it does not stop the change").
With --control, the command is not interrupted.
"""
import signal
import subprocess
import sys

from harness import CLI, MissedRaceError, check_condition, pause_when, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster()
    directory = deployment.cluster_directory
    try:
        process = subprocess.Popen([CLI, "cluster", "add-server", "--directory", directory])
        if "--control" not in sys.argv:
            pause_when(process, lambda: "learned membership" in (directory / "server-0/server.log").read_text())
            process.send_signal(signal.SIGINT)
            process.send_signal(signal.SIGCONT)
            if (directory / "server-3").exists():
                raise MissedRaceError("the command has already written the new server's files")
        process.wait()
        print(deployment.run_cli("cluster", "start", "--directory", directory).stdout)
        result = subprocess.run(["timeout", "120", CLI, "cluster", "wait", "--directory", directory])
        check_condition(result.returncode == 0, f"`cluster wait` exited with {result.returncode}")
    finally:
        deployment.run_cli("cluster", "stop", "--directory", directory)


run_reproduction(run_scenario)
