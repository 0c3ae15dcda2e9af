"""`fieldlock batch` exits and drops replies when its standard output is a full pipe with O_NONBLOCK.

Steps: send 5,000 creates, and read the replies only when all files exist or the command has exited.
Expected (CLI-4, CLI-7): one reply per request, and exit code 0. --control uses a blocking pipe.
"""
import os
import subprocess
import sys
import time
from harness import CLI, check_condition, run_reproduction

REQUEST_COUNT = 5000


def run_steps(deployment):
    deployment.start_cluster()
    input_path = deployment.root / "requests"
    input_path.write_text("".join(f'{{"id": {index}, "session": {index % 16}, "op": "create", "path": "/{index}"}}\n'
                                  for index in range(REQUEST_COUNT)))
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, "--control" in sys.argv)
    process = subprocess.Popen([CLI, "batch"], stdin=input_path.open(), stdout=write_descriptor)
    os.close(write_descriptor)
    client = deployment.open_client()
    while process.poll() is None and client.stat("/").file_count < REQUEST_COUNT:
        time.sleep(0.1)
    reply_count = open(read_descriptor, "rb").read().count(b"\n")
    exit_code = process.wait()
    check_condition((reply_count, exit_code) == (REQUEST_COUNT, 0),
                    f"{reply_count} replies for {client.stat('/').file_count} created files; exit code {exit_code}")


run_reproduction(run_steps)
