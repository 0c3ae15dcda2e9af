"""Stats of many directories beside a burst of cross-shard renames send one message for each pair, which stalls the
servers.

Steps, without any fault: 10,000 files are created in 2,000 directories of one shard, and moved to /output. They are
then renamed within /output, in three bursts. Meanwhile a reader stats the 2,000 directories, which are empty and do not
change.
Expected: all calls succeed, and no server logs a stalled loop or exceeds 3 GiB.
With --control the reader omits the directory statistics from its stats.
"""
import json
import os
import re
import subprocess
import sys
from pathlib import Path
from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
DIRECTORY_COUNT = os.environ.get("DIRECTORY_COUNT", "2000")
FILE_COUNT = os.environ.get("FILE_COUNT", "10000")


def stat_beside_renames(deployment):
    executable_path = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    output = subprocess.check_output([executable_path, deployment.config_path, DIRECTORY_COUNT, FILE_COUNT,
                                      "0" if IS_CONTROL else "1"], text=True)
    duration_s, failure_count, max_bystander_s = map(float, output.split())
    status = json.loads(deployment.run_cli("cluster", "status", "--json", "--counters", check=False).stdout)
    for name in ("gather.pending_transaction_skipped", "raft.election_won"):
        print(name, sum(dict(server.get("counters") or {}).get(name, 0) for server in status["servers"]))
    print("peak memory in MiB:", *(int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])
                                   // 1024 for process in deployment.server_processes.values()))
    stall_count = sum((directory / "server.log").read_text().count("loop is stalled")
                      for directory in deployment.server_directories)
    check_condition(failure_count == 0 and stall_count == 0,
                    f"the renames took {duration_s} s, {failure_count:.0f} calls failed, the longest chmod of an "
                    f"unrelated file took {max_bystander_s} s, and the servers logged {stall_count} stalled loops")


run_reproduction(stat_beside_renames, max_resident_mib=3072)
