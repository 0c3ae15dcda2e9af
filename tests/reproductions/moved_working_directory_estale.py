"""A job's relative paths all fail with ESTALE, without recovery, after another node moves its working directory.

Steps: mount A has a compute-node certificate (root squashed, the default). A process of uid 1000 works in its own
directory /running/job on A. Mount B renames that directory to /done/job-1, where /done has mode 0711. For 6 s, the
process creates a file by a relative path, and lists ".", once a second.
Expected: each call succeeds, as on a local file system.
--control: /done has mode 0755.
"""
import multiprocessing
import os
import sys
import time
from pathlib import Path

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv


def start_compute_node_mount(deployment, name):
    config_path = deployment.root / f"{name}.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "compute-node",
                       "--name", name, "--output", config_path)
    os.environ["FIELDLOCK_CONFIG"] = str(config_path)
    path = deployment.start_mount(name)
    os.environ["FIELDLOCK_CONFIG"] = str(deployment.config_path)
    return path


def use_working_directory():
    Path("output").write_text("x")
    os.listdir(".")
    return "ok"


def move_working_directory(deployment):
    deployment.start_cluster()
    mount_b = deployment.start_mount("b")
    mount_a = start_compute_node_mount(deployment, "a")
    (mount_b / "running/job").mkdir(parents=True)
    os.chown(mount_b / "running/job", 1000, 1000)
    (mount_b / "done").mkdir(0o755 if IS_CONTROL else 0o711)
    started, moved = multiprocessing.Event(), multiprocessing.Event()

    def run_job():
        os.setgroups([])
        os.setgid(1000)
        os.setuid(1000)
        os.chdir(mount_a / "running/job")
        use_working_directory()
        started.set()
        moved.wait()
        results = []
        for _ in range(6):
            results.append(capture_result(use_working_directory))
            time.sleep(1)
        return results

    wait_for_job = start_process(run_job)
    if not started.wait(30):
        raise RuntimeError("the job did not start within 30 s")
    os.rename(mount_b / "running/job", mount_b / "done/job-1")
    moved.set()
    results = wait_for_job()
    check_condition(set(results) == {"ok"}, f"calls by relative paths after the rename, once a second: {results}")


run_reproduction(move_working_directory)
