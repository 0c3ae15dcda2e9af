"""In a cluster that grew from 1 to 3 servers, the loss of server 0's disk loses changes.

1. Start one server, and add two: the failure tolerance is now 1. Create 64 files.
2. Server 0 loses its disk: only its server.toml is installed again. Servers 1 and 2 are paused for the first 3 s of its
   start, which stands for a network that comes up late. With --no-pause they are not.
3. A new session stats the 64 files, and creates 64 others. All servers then run for 10 s.

Expected: no acknowledged file of step 1 or 3 ever gives ENOENT.
With --control, the file `membership` is kept too.
"""
import errno
import re
import shutil
import signal
import socket
import sys
import time
from collections import Counter

from harness import BASE_PORT, capture_result, check_condition, count_successes, fieldlock, run_reproduction, wait_until


def count_results(results):
    return Counter(errno.errorcode[result.errno] if isinstance(result, OSError) else "ok" for result in results)


def lose_first_server_disk(deployment):
    deployment.start_cluster(1)
    old_config_path = deployment.root / "server-0-only.toml"
    shutil.copy(deployment.config_path, old_config_path)
    deployment.run_cli("cluster", "add-server", "--directory", deployment.cluster_directory, "--hosts",
                       "127.0.0.1,127.0.0.1")
    for server_id in (1, 2):
        deployment.server_directories.append(deployment.cluster_directory / f"server-{server_id}")
        path = deployment.server_directories[server_id] / "server.toml"
        path.write_text("realtime_threads = false\n" + re.sub(r"(?m)^realtime_threads .*\n", "", path.read_text()))
    deployment.start_servers(1, 2)
    deployment.run_cli("cluster", "wait", "--directory", deployment.cluster_directory)
    deployment.wait_for_cluster()
    old_paths, new_paths = ([f"/{prefix}{index}" for index in range(64)] for prefix in ("old", "new"))
    with deployment.open_client() as client:
        assert count_successes(client.create_many(old_paths)) == 64
    deployment.stop_servers(0, signal_number=signal.SIGKILL)
    shutil.rmtree(deployment.server_directories[0] / "data")
    if "--control" not in sys.argv:
        (deployment.server_directories[0] / "membership").unlink()
    time.sleep(3)
    paused_processes = [] if "--no-pause" in sys.argv else [deployment.server_processes[index] for index in (1, 2)]
    for process in paused_processes:
        process.send_signal(signal.SIGSTOP)
    deployment.start_servers(0)
    wait_until(lambda: not isinstance(capture_result(socket.create_connection, ("127.0.0.1", BASE_PORT)), str), 10)
    with fieldlock.Client(str(old_config_path), uid=0, gid=0, timeout=3) as client:
        counts = count_results(client.stat_many(old_paths))
        check_condition(not counts["ENOENT"], f"during the start, stat of the old files gave {dict(counts)}")
        acknowledged_paths = [path for path, result in zip(new_paths, client.create_many(new_paths))
                              if isinstance(result, int)]
    for process in paused_processes:
        process.send_signal(signal.SIGCONT)
    time.sleep(10)
    print("exits:", deployment.list_server_exits())
    with deployment.open_client(timeout=10) as client:
        for label, paths in (("old", old_paths), ("new", acknowledged_paths)):
            counts = count_results(client.stat_many(paths))
            check_condition(not counts["ENOENT"],
                            f"afterwards, stat of the acknowledged {label} files gave {dict(counts)}")
    print(deployment.run_cli("scrub", "--quiet", check=False).stdout[-400:])


run_reproduction(lose_first_server_disk)
