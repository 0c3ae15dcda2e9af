"""With failure tolerance 0, a server whose data/ is absent serves its shards as empty.

1. Start 3 servers with --failure-tolerance 0, create /d0/f to /d63/f, and stop server 1.
2. Move its data/ away, as an unmounted disk would. Start it, stat every file, and create /d0/f to /d63/f again.

Expected: the server refuses to start, or its shards do not serve. No acknowledged file gives ENOENT or ESTALE.
With --control, only data/journal is moved away.
"""
import errno
import re
import sys
import time
from collections import Counter

from harness import BASE_PORT, check_condition, create_probe_files, run_reproduction, wait_until


def start_without_data(deployment):
    deployment.server_directories = [deployment.cluster_directory / f"server-{index}" for index in range(3)]
    deployment.run_cli("cluster", "init", "--directory", deployment.cluster_directory, "--hosts",
                       "127.0.0.1,127.0.0.1,127.0.0.1", "--base-port", BASE_PORT, "--failure-tolerance", 0)
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text("realtime_threads = false\n" + re.sub(r"(?m)^realtime_threads .*\n", "", path.read_text()))
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        inodes = create_probe_files(client)
    deployment.stop_servers(1)
    data_path = deployment.server_directories[1] / "data"
    (data_path / "journal" if "--control" in sys.argv else data_path).rename(deployment.root / "unmounted")
    deployment.start_servers(1)
    wait_until(lambda: deployment.list_server_exits() or deployment.is_serving(), 10)
    time.sleep(3)
    print("exits:", deployment.list_server_exits())
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    with deployment.open_client(timeout=4) as client:
        results = client.stat_many(inodes)
    counts = Counter(errno.errorcode[result.errno] if isinstance(result, OSError) else "ok" for result in results)
    check_condition(not counts["ENOENT"] + counts["ESTALE"], f"stat of 64 acknowledged files gave {dict(counts)}")
    with deployment.open_client(timeout=2) as client:
        directories = client.mkdir_many(f"/new{index}" for index in range(64))
        files = client.create_many((inode, "f") for inode in directories if isinstance(inode, int))
    reused_count = len(set(inodes) & {inode for inode in directories + files if isinstance(inode, int)})
    check_condition(not reused_count, f"{reused_count} new inodes have the number of an acknowledged file")
    time.sleep(2)
    print("exits:", deployment.list_server_exits())


run_reproduction(start_without_data)
