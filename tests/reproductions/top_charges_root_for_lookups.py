"""With an admin certificate on the mount, `top` charges uid 0 for the lookups of other users.

Steps: uid 1001 keeps looking up new, absent names through a mount. Take samples until one has 20 errors.
Expected: all errors are those of uid 1001.
"""
import itertools
import json
import multiprocessing
import os

from harness import check_condition, run_reproduction, start_process, wait_until

USER_ID = 1001


def run_scenario(deployment):
    deployment.start_cluster(1)
    directory = os.open(deployment.start_mount("a"), os.O_PATH)
    is_finished = multiprocessing.Event()
    error_counts = {}

    def look_up_names():
        os.setuid(USER_ID)
        for index in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            os.access(f"absent-{index}", os.F_OK, dir_fd=directory)

    def take_sample():
        sample = json.loads(deployment.run_cli("top", "--json", "--count", 1, "--interval-ms", 300).stdout)
        error_counts.clear()
        error_counts.update({user["uid"]: user["error_count"] for user in sample["users"] if user["error_count"]})
        return sum(error_counts.values()) >= 20

    wait_for_user = start_process(look_up_names)
    wait_until(take_sample, 120)
    is_finished.set()
    wait_for_user()
    check_condition(error_counts.keys() == {USER_ID}, f"the errors by uid are {error_counts}")


run_reproduction(run_scenario)
