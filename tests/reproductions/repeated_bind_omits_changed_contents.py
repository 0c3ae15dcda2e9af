"""After an interrupted `data-directory bind`, no run reports the files that were written since the backup.

Steps: write a file, back up, overwrite the file in place, and restore into a new cluster. Run `bind`, and send it
SIGINT once identity.toml has the new epoch, while it fences the shards. Repeat the `bind`.
Expected: one of the two runs reports the file as `changed_contents`, and exits with 4.
With --control, the first `bind` is interrupted earlier, while identity.toml has no epoch.
"""
import re
import shutil
import signal
import subprocess
import sys
import time

from harness import CLI, check_condition, pause_when, run_reproduction


def run_steps(deployment):
    def read_epoch():
        return int(re.search(r'epoch = "(\w+)"', (deployment.data_directory / "identity.toml").read_text())[1], 16)

    deployment.start_cluster(content_retention_ms=2000)
    path = deployment.start_mount("a") / "file"
    path.write_bytes(b"version 1")
    deployment.run_cli("backup", "-q", deployment.root / "tree.backup")
    time.sleep(0.1)
    with open(path, "r+b") as file:
        file.write(b"version 2")
    deployment.stop_mount("a")
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)
    deployment.start_cluster(content_retention_ms=2000)
    deployment.run_cli("restore", "-q", deployment.root / "tree.backup")

    old_epoch = read_epoch()
    process = subprocess.Popen([CLI, "data-directory", "bind", deployment.data_directory], text=True,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    pause_when(process, lambda: read_epoch() == 0 if "--control" in sys.argv else read_epoch() not in (0, old_epoch),
               expected_exit_code=4)
    process.send_signal(signal.SIGINT)
    process.send_signal(signal.SIGCONT)
    first_output = process.communicate()[0]
    second = deployment.run_cli("data-directory", "bind", deployment.data_directory, check=False)
    content = (deployment.start_mount("a") / "file").read_bytes()
    check_condition("changed_contents" in first_output + second.stdout,
                    f"the file has {content!r}; the first bind exited with {process.returncode} and {first_output!r}, "
                    f"the second with {second.returncode} and {second.stdout!r}")


run_reproduction(run_steps)
