"""A write that times out gives EAGAIN, for which `python -u` silently drops the line.

Steps: `python3 -u` prints numbered lines to a file on a mount, then calls fsync. All servers are stopped from before
line 3 until after line 4.
Expected: the file has all lines, or the program fails. With --control, the servers keep running.
"""
import subprocess
import sys
import time

from harness import check_condition, run_reproduction

LINE_COUNT = 8
PROGRAM = """
import os, sys
for line in sys.stdin:
    print(line, end="")
    os.write(2, b"printed\\n")
os.fsync(1)
os.close(1)
"""


def run_scenario(deployment):
    deployment.start_cluster(1)
    path = deployment.start_mount("a", timeout_ms=5000) / "output"
    with open(path, "wb") as file:
        process = subprocess.Popen([sys.executable, "-u", "-c", PROGRAM], bufsize=0, stdin=subprocess.PIPE,
                                   stdout=file, stderr=subprocess.PIPE)
    has_outage = "--control" not in sys.argv
    for index in range(LINE_COUNT):
        if has_outage and index == 3:
            time.sleep(3)
            deployment.stop_servers()
            time.sleep(3)
        if has_outage and index == 5:
            deployment.start_servers()
            deployment.wait_for_cluster()
        process.stdin.write(b"%d\n" % index)
        if process.stderr.readline() != b"printed\n":
            break
    if not deployment.server_processes:
        deployment.start_servers()
        deployment.wait_for_cluster()
    process.communicate()
    lines = path.read_text().split()
    check_condition(process.returncode != 0 or lines == list(map(str, range(LINE_COUNT))),
                    f"the program exited with {process.returncode}, and the file has the lines {lines}")


run_reproduction(run_scenario)
