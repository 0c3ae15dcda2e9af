"""link gives ENOENT for a file that exists, beside an fchmod and the removal of another of its names.

There is one mount, and no fault. Three processes have the file open. Each repeats one of two steps at random:
link(file, own name) with unlink(own name), or fchmod. Nobody removes or renames the name `file`.

Expected: every link succeeds.
With --control, fstat replaces fchmod.
"""
import os
import random
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

PROCESS_COUNT = 3
LINK_COUNT = 400


def collect_link_errors(path, index):
    generator = random.Random(index)
    descriptor = os.open(path, os.O_RDONLY)
    results = []
    while len(results) < LINK_COUNT:
        if generator.random() < 0.5:
            results.append(capture_result(os.link, path, f"{path}.{index}"))
            if results[-1] is None:
                os.unlink(f"{path}.{index}")
        elif "--control" in sys.argv:
            os.fstat(descriptor)
        else:
            os.fchmod(descriptor, generator.choice([0o644, 0o664]))
        time.sleep(generator.random() * 0.01)
    return list(filter(None, results))


def run_scenario(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a") / "file"
    path.write_bytes(b"x")
    waiters = [start_process(collect_link_errors, path, index) for index in range(PROCESS_COUNT)]
    errors = [error for wait in waiters for error in wait()]
    check_condition(not errors, f"{len(errors)} of {PROCESS_COUNT * LINK_COUNT} links failed: {sorted(set(errors))}")


run_reproduction(run_scenario)
