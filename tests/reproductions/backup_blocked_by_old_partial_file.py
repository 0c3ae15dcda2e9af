"""MAINT-6: after a killed backup, each later backup to that name fails if it has the same pid, as in a container.

Steps: run `backup` in a new PID namespace while the servers are paused, and kill it. Continue the servers, and run the
same command in a new PID namespace.
Expected: the second backup succeeds.
With --control, the second backup runs in this PID namespace.
"""
import signal
import subprocess
import sys

from harness import CLI, check_condition, run_reproduction, wait_until

CONTAINER_COMMAND = ["unshare", "--pid", "--fork", "--kill-child"]


def repeat_backup(deployment):
    deployment.start_cluster()
    command = [CLI, "backup", "--config", deployment.config_path, deployment.root / "nightly"]
    for server in deployment.server_processes.values():
        server.send_signal(signal.SIGSTOP)
    process = subprocess.Popen(CONTAINER_COMMAND + command)
    assert wait_until(lambda: any(deployment.root.glob("nightly.*.partial")), 10)
    process.kill()
    process.wait()
    for server in deployment.server_processes.values():
        server.send_signal(signal.SIGCONT)
    deployment.wait_for_cluster()
    result = subprocess.run(command if "--control" in sys.argv else CONTAINER_COMMAND + command, text=True,
                            capture_output=True)
    check_condition(result.returncode == 0, f"the second backup exited with {result.returncode}: {result.stderr}")


run_reproduction(repeat_backup)
