"""Small xattr writes that waited for one paused reader are all applied in one step, and take gigabytes of server
memory.

Steps: /f has 15 xattrs of 64 KiB. A client caches its attributes and is paused (SIGSTOP). 64 sessions then send 6,000
writes of one small xattr at once. They wait for the reader's lease.
Expected: the writes succeed or time out, and no server exceeds 3 GiB (the documented need is 1 GiB), exits or stalls.
With --control the reader is not paused.
"""
import multiprocessing
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path
from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
WRITE_COUNT = 6000


def poll_stat(deployment):
    client = deployment.open_client()
    while True:
        client.stat("/f")
        time.sleep(0.02)


def write_behind_paused_reader(deployment):
    executable_path = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    with deployment.open_client() as client:
        inode = client.create("/f", 0o666)
        for index in range(15):
            client.setxattr(inode, f"user.large{index}", os.urandom(65536))
    reader = multiprocessing.get_context("fork").Process(target=poll_stat, args=(deployment,))
    reader.start()
    writer = subprocess.Popen([executable_path, deployment.config_path, str(inode), str(WRITE_COUNT)],
                              stdin=subprocess.PIPE)
    time.sleep(3)
    if not IS_CONTROL:
        os.kill(reader.pid, signal.SIGSTOP)
    writer.communicate(b"\n")
    reader.kill()
    check_condition(not deployment.list_server_exits(), f"server exits: {deployment.list_server_exits()}")
    print("peak memory in MiB:", *(int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])
                                   // 1024 for process in deployment.server_processes.values()))
    stall_count = sum((directory / "server.log").read_text().count("loop is stalled")
                      for directory in deployment.server_directories)
    check_condition(stall_count == 0, f"the servers logged a stalled event loop {stall_count} times")


run_reproduction(write_behind_paused_reader, max_resident_mib=3072)
