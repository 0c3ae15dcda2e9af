"""Callers hang for ever on a mount that can neither answer nor exit, and whose child process is dead.

Steps: pause a mount, so that nothing answers or aborts its connection, and let a process call stat on it. Run the
ExecStopPost command of the installed unit fieldlock-mount@.service.
Expected: the stat fails, and the mount point is free. --control omits the command, and shows the hang.
"""
import os
import re
import shlex
import signal
import subprocess
import sys
from pathlib import Path

from harness import PREFIX, check_condition, is_mounted, run_reproduction, wait_until


def run_unit_command(key, mount_path):
    unit = (PREFIX / "lib/systemd/system/fieldlock-mount@.service").read_text()
    command = re.search(rf"(?m)^{key}=-?(.*)", unit)[1]
    subprocess.run([word.replace("%f", str(mount_path)) for word in shlex.split(command)], check=True, timeout=120)


def run_scenario(deployment):
    deployment.start_cluster(1)
    mount_path = deployment.start_mount("a")
    mount_process = deployment.mount_processes["a"]
    mount_process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, mount_process.pid, os.WSTOPPED)
    caller = subprocess.Popen(["stat", mount_path / "file"], stderr=subprocess.PIPE, text=True)
    if not wait_until(lambda: re.search("fuse|request_wait", Path(f"/proc/{caller.pid}/wchan").read_text()), 120):
        raise RuntimeError("the caller does not wait for the mount")
    if "--control" not in sys.argv:
        run_unit_command("ExecStopPost", mount_path)
    check_condition(wait_until(lambda: caller.poll() is not None, 60), "the caller still waits")
    check_condition(not is_mounted(mount_path), "the mount point is still in use")
    mount_process.kill()


run_reproduction(run_scenario)
