"""After a server crashes during its catch-up, deletes free no space on the others, and ENOSPC persists.

Steps: put each of 3 servers' data on a tmpfs of 512 MiB, and store xattrs of 64 KiB until ENOSPC. Restart server 2 with
an empty disk, and kill it while it receives its first snapshots. Delete all files.
Expected: a create succeeds within 50 s: after a checkpoint (10 s at most) and a compaction.
With --control, server 2 is killed before it is restarted, so no snapshot is in progress.
"""
import itertools
import os
import shutil
import signal
import subprocess
import sys
import time
from harness import capture_result, check_condition, run_reproduction, wait_until


def write_until_error(client, paths):
    for index in itertools.count():
        directory = client.mkdir(f"/d{index}")
        for name in map(str, range(16)):
            client.create((directory, name))
            paths.append(f"/d{index}/{name}")
            client.setxattr((directory, name), "user.value", os.urandom(65536))


def count_table_mib(directory):
    sizes = [capture_result(os.path.getsize, path) for path in (directory / "data/store").glob("*.sst")]
    return sum(size for size in sizes if isinstance(size, int)) >> 20


def delete_files(deployment):
    deployment.initialize_cluster(checkpoint_mib=8)
    for directory in deployment.server_directories:
        (directory / "data").mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m,mode=0700", "tmpfs", directory / "data"], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    client = deployment.open_client(timeout=15)
    paths = []
    if (error_name := capture_result(write_until_error, client, paths)) != "ENOSPC":
        raise RuntimeError(f"the first failed write returned {error_name}")
    time.sleep(11)
    for index in itertools.count():
        if isinstance(capture_result(client.setxattr, paths[index], "user.second", os.urandom(65536)), str):
            break
    time.sleep(3)

    deployment.stop_servers(2, signal_number=signal.SIGKILL)
    data_path = deployment.server_directories[2] / "data"
    for path in data_path.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    if "--control" not in sys.argv:
        deployment.start_servers(2)
        if not wait_until(lambda: count_table_mib(deployment.server_directories[2]) >= 10, 30):
            raise RuntimeError("server 2 has installed no snapshots after 30 s")
        deployment.stop_servers(2, signal_number=signal.SIGKILL)
    time.sleep(2)
    print(f"{len(paths)} files; a create returns {capture_result(client.create, '/before')}; tables in MiB:",
          *map(count_table_mib, deployment.server_directories))
    if errors := [result for result in client.unlink_many(paths) if isinstance(result, OSError)]:
        raise RuntimeError(f"{len(errors)} unlinks failed: {errors[0]}")
    start_time = time.monotonic()
    wait_until(lambda: time.sleep(0.5) or max(map(count_table_mib, deployment.server_directories[:2])) < 20, 50)
    time.sleep(1)
    result = capture_result(client.create, "/after")
    print(f"{time.monotonic() - start_time:.0f} s after the last unlink: {client.get_totals('/')}; tables in MiB:",
          *map(count_table_mib, deployment.server_directories))
    check_condition(result != "ENOSPC", f"after all files were deleted, a create returned {result}")


run_reproduction(delete_files)
