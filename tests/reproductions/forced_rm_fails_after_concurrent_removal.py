"""CLI-3: `rm -rf` exits with 1 and ENOENT if another client removes its operand meanwhile.

Steps: create a directory of 20,000 files, and run two `fieldlock rm -rf` on it at once. Repeat that 3 times.
Expected: all exit with 0, as GNU rm does; "`-f` ignores an absent PATH".
With --control, the second command starts after the first has ended.
"""
import subprocess
import sys

from harness import CLI, check_condition, run_reproduction


def remove_trees(deployment):
    deployment.start_cluster()
    client = deployment.open_client()
    exit_codes = []
    for _ in range(3):
        client.mkdir("/run")
        client.create_many(f"/run/{index}" for index in range(20000))
        first_process = subprocess.Popen([CLI, "rm", "-rfq", "/run"])
        if "--control" in sys.argv:
            first_process.wait()
        second_process = subprocess.Popen([CLI, "rm", "-rfq", "/run"])
        exit_codes.append((first_process.wait(), second_process.wait()))
    check_condition(set(exit_codes) == {(0, 0)}, f"the exit codes are {exit_codes}")


run_reproduction(remove_trees)
