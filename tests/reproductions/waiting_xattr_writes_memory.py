"""Each set_xattr that waits for a lease keeps its own copy of all the inode's xattrs in the server.

1. Start 3 servers with the default memory budgets and a lease of 6 s. Give /file 15 xattrs of 64 KiB (the limit is 1
MiB).
2. A reader stats /file, so that it holds a grant, and is paused with SIGSTOP.
3. One session of uid 1000 sends 6,000 asynchronous SetXattr calls for /file, each with a value of one byte.

Expected: no server exceeds 3 GiB, the largest figure of docs/guide/sizing.md. Calls may be delayed or refused.
With --control, the reader exits instead of being paused.
"""
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from harness import CLI, check_condition, run_reproduction, wait_until

CALL_COUNT = 6000
LEASE_MS = 6000


def read_peak_mib(process):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


def run_waiting_writes(deployment):
    program = deployment.compile_program("fieldlock")
    deployment.initialize_cluster()
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        text, replacement_count = re.subn(r"(?m)^lease_ms = .*", f"lease_ms = {LEASE_MS}", path.read_text())
        assert replacement_count == 1
        path.write_text(text)
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        client.create("/file", 0o666)
        for index in range(15):
            client.setxattr("/file", f"user.{index}", os.urandom(65536))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    writer = subprocess.Popen([program, deployment.config_path, str(CALL_COUNT)], **pipes)
    writer.stdout.readline()
    reader = subprocess.Popen([CLI, "batch"], **pipes)

    def is_stat_cached():
        print('{"op": "stat", "path": "/file"}', file=reader.stdin, flush=True)
        return '"cached":true' in reader.stdout.readline()

    if not wait_until(is_stat_cached, 10):
        raise RuntimeError("the reader got no grant for /file within 10 s")
    if "--control" in sys.argv:
        reader.communicate()
    else:
        reader.send_signal(signal.SIGSTOP)
    print(writer.communicate("\n")[0].strip())
    check_condition(not deployment.list_server_exits(), f"server exits: {deployment.list_server_exits()}")
    peaks_mib = [read_peak_mib(process) for process in deployment.server_processes.values()]
    check_condition(max(peaks_mib) <= 3072, f"peak resident memory of the servers: {peaks_mib} MiB")


run_reproduction(run_waiting_writes, max_resident_mib=3072)
