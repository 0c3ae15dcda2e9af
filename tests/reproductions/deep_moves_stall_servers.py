"""A burst of directory moves into a deep directory stalls the event loops, so that other users lose service.

Steps: an ordinary user makes a chain of 2,000 directories, which a path can address, and 12,000 empty directories. It
then sends 12,000 renames of those to the bottom of the chain at once, from 64 sessions, with a timeout of 30 s.
Meanwhile root calls chmod on 64 unrelated files every 100 ms.
Expected: the renames succeed or time out, no server logs a stalled loop or exits, and no round of chmod takes over 2 s.
With --control the chain has 10 directories.
"""
import re
import subprocess
import sys
import time
from pathlib import Path
from harness import check_condition, create_probe_files, measure_duration_s, run_reproduction

DEPTH = 10 if "--control" in sys.argv else 2000
MOVE_COUNT = 12000


def move_into_deep_directory(deployment):
    executable_path = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    with deployment.open_client() as root:
        root.mkdir("/chain", 0o777)
        source = root.mkdir("/source", 0o777, fragment_count=8)
    with deployment.open_client(uid=1000, gid=1000) as client:
        bottom = client.stat("/chain").st_ino
        for _ in range(DEPTH):
            bottom = client.mkdir((bottom, "d"))
        client.mkdir_many([(source, str(index)) for index in range(MOVE_COUNT)])
    with deployment.open_client() as root:
        probe_inodes = create_probe_files(root)
        mover = subprocess.Popen([executable_path, deployment.config_path, str(source), str(bottom), str(MOVE_COUNT)])
        max_duration_s = 0
        while mover.poll() is None:
            max_duration_s = max(max_duration_s, measure_duration_s(root.chmod_many, probe_inodes, 0o644))
            time.sleep(0.1)
    if mover.returncode != 0:
        raise RuntimeError(f"{executable_path.name} exited with {mover.returncode}")
    check_condition(max_duration_s <= 2, f"the longest round of chmod on unrelated files took {max_duration_s:.1f} s")
    time.sleep(3)
    check_condition(not deployment.list_server_exits(), f"server exits: {deployment.list_server_exits()}")
    print("peak memory in MiB:", *(int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])
                                   // 1024 for process in deployment.server_processes.values()))
    stall_count = sum((directory / "server.log").read_text().count("loop is stalled")
                      for directory in deployment.server_directories)
    check_condition(stall_count == 0, f"the servers logged a stalled event loop {stall_count} times")


run_reproduction(move_into_deep_directory, max_resident_mib=3072)
