"""A `quarantine` of the old cluster that outlasts a `bind` moves the restored cluster's live contents.

Steps: import 5,000 files, and back up. No mount runs. Start `data-directory quarantine`, and pause it once it has
opened the directory; that stands for the hours that it takes on a large tree. Restore into a new cluster, bind, mount,
and write 50 files. Let the old command continue.
Expected: it fails or moves nothing, and the 50 files stay readable.
With --control, the old command ends before the bind.
"""
import os
import signal
import subprocess
import sys

from harness import BASE_PORT, CLI, Deployment, MissedRaceError, capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def start_named_cluster(root, name, base_port):
    deployment = Deployment(root)
    deployment.cluster_directory = root / name
    deployment.config_path = root / name / "client.toml"
    os.environ["FIELDLOCK_CONFIG"] = str(deployment.config_path)
    deployment.server_directories = [root / name / "server-0"]
    deployment.run_cli("cluster", "init", "--directory", root / name, "--hosts", "127.0.0.1", "--base-port", base_port)
    deployment.start_servers()
    deployment.wait_for_cluster()
    return deployment


def has_open_path(pid, path):
    directory = f"/proc/{pid}/fd"
    return any(capture_result(os.readlink, f"{directory}/{name}") == str(path) for name in os.listdir(directory))


def bind_during_quarantine(deployment):
    root, data_directory = deployment.root, deployment.data_directory
    old_cluster = start_named_cluster(root, "old", BASE_PORT)
    (root / "source").mkdir()
    for index in range(5000):
        (root / "source" / str(index)).write_bytes(b"old")
    old_cluster.run_cli("import", "-q", "--uid", 0, "--data-directory", data_directory, root / "source", "/old")
    old_cluster.run_cli("backup", "-q", root / "tree.backup")
    process = subprocess.Popen([CLI, "data-directory", "quarantine", "-q", "--timeout-ms", "60000", data_directory],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if IS_CONTROL:
        process.wait()
    else:
        # The command starts its worker threads after it has checked the directory's identity.
        while not (has_open_path(process.pid, data_directory) and len(os.listdir(f"/proc/{process.pid}/task")) > 4):
            if process.poll() is not None:
                check_condition(process.returncode == 0, f"the command exited with {process.returncode}")
                raise MissedRaceError("the command ended before it could be paused")
        process.send_signal(signal.SIGSTOP)
    new_cluster = start_named_cluster(root, "new", BASE_PORT + 3)
    new_cluster.run_cli("restore", "-q", root / "tree.backup")
    new_cluster.run_cli("data-directory", "bind", "-q", data_directory)
    mount_path = new_cluster.start_mount("new-mount")
    paths = [mount_path / f"new-{index}" for index in range(50)]
    for path in paths:
        with open(path, "wb", buffering=0) as file:
            file.write(b"new")
            os.fsync(file.fileno())
    process.send_signal(signal.SIGCONT)
    output = process.communicate()[0]
    results = [capture_result(path.read_bytes) for path in paths]
    check_condition(set(results) == {b"new"}, f"the old command exited with {process.returncode} and printed "
                                              f"{output!r}; {results.count('EIO')} of 50 new files give EIO")


run_reproduction(bind_during_quarantine)
