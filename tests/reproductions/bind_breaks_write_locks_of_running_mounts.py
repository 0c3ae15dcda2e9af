"""`data-directory bind` of the directory in use makes running mounts break each other's write locks.

Steps: two mounts append to the same 12 files, with one process for each file and mount. Bind their directory 4 times.
Expected: no content file gets a new generation, which is a copy that follows a wait for a dead writer's lease.
With --control, `scrub` runs instead of `bind`.
"""
import os
import sys
import time

from harness import check_condition, run_reproduction, start_process

FILE_COUNT = 12


def append_until_stopped(path, stop_path):
    """Returns the duration of the slowest append."""
    max_duration_s = 0
    with open(path, "ab", buffering=0) as file:
        while not stop_path.exists():
            start_time = time.monotonic()
            file.write(b"x")
            max_duration_s = max(max_duration_s, time.monotonic() - start_time)
            time.sleep(0.02)
        os.fsync(file.fileno())
    return max_duration_s


def run_scenario(deployment):
    # A long lease keeps a slow host from breaking the locks.
    deployment.initialize_cluster(3, content_retention_ms=5000, lease_ms=4000)
    deployment.start_servers()
    deployment.wait_for_cluster()
    mounts = [deployment.start_mount(name) for name in "ab"]
    names = [f"directory-{index}/file" for index in range(FILE_COUNT)]
    for name in names:
        (mounts[0] / name).parent.mkdir()
        (mounts[0] / name).write_bytes(b"x")
    stop_path = deployment.root / "stop"
    waiters = [start_process(append_until_stopped, mount / name, stop_path) for mount in mounts for name in names]
    for _ in range(4):
        time.sleep(2)
        command = ["scrub", "--data-directory"] if "--control" in sys.argv else ["data-directory", "bind", "-q"]
        deployment.run_cli(*command, deployment.data_directory, check=False)
    stop_path.touch()
    print(f"the slowest append took {max(wait() for wait in waiters):.1f} s")
    copied_inodes = {path.stem for path in deployment.data_directory.glob("[0-9]*/*.*")}
    check_condition(not copied_inodes, f"{len(copied_inodes)} of {FILE_COUNT} files have a new generation")


run_reproduction(run_scenario)
