"""After millions of failed takeover copies, the one that succeeds commits a removal record for each, in one log entry.

Steps: kill a mount that holds a file's write lock, and abandon the generation. Each write on a full data directory
would now reserve one generation (about 400 a second). To save hours, the program sends those ReserveGeneration steps
through the library, 5,000,000 of them. Then append twice to the file on another mount, and meanwhile chmod files on all
shards for 30 s.
Expected: the appends succeed, and all shards keep serving. --control reserves 2,000 generations.
"""
import os
import signal
import subprocess
import sys

from harness import (capture_result, check_availability, check_condition, create_probe_files, measure_duration_s,
                     run_reproduction, start_process)

GENERATION_COUNT = 2000 if "--control" in sys.argv else 5_000_000


def run_steps(deployment):
    program = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b", timeout_ms=15000)
    client = deployment.open_client()
    inodes = create_probe_files(client)
    os.write(os.open(mount_a / "log", os.O_WRONLY | os.O_CREAT), b"x")
    deployment.stop_mount("a", signal.SIGKILL)
    client.utime("/log")
    arguments = [program, deployment.config_path, str(client.stat("/log").st_ino), str(GENERATION_COUNT)]
    print(f"in {measure_duration_s(subprocess.check_call, arguments):.0f} s")
    descriptor = os.open(mount_b / "log", os.O_WRONLY | os.O_APPEND)
    wait_for_appends = start_process(lambda: [capture_result(os.write, descriptor, b"y") for _ in range(2)])
    check_availability(deployment, inodes)
    results = wait_for_appends()
    check_condition(results == [1, 1], f"two appends returned {results}")
    exit_messages = deployment.list_server_exits()
    check_condition(not exit_messages, f"server exits: {exit_messages}")
    for directory in deployment.server_directories:
        print(directory.name, "stalls:", (directory / "server.log").read_text().count("event loop is stalled"))


run_reproduction(run_steps)
