"""getcwd fails with ENOENT, without recovery, after another mount renames the working directory away and back.

Steps: a process works in /work on mount A. Mount B renames /work to /work.tmp. Another process on A calls stat on
/work, which gives ENOENT. Mount B renames the directory back. After 5 s, the first process calls getcwd.
Expected: getcwd returns the path of /work, because the mount corrects it twice a second.
--control: no stat runs between the two renames.
"""
import multiprocessing
import os
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
ROUND_COUNT = 4


def rename_away_and_back(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for index in range(ROUND_COUNT):
        name = f"work-{index}"
        (mount_b / name).mkdir()
        started, renamed = multiprocessing.Event(), multiprocessing.Event()

        def run_job():
            os.chdir(mount_a / name)
            started.set()
            renamed.wait()
            time.sleep(5)
            return capture_result(os.getcwd)

        wait_for_job = start_process(run_job)
        if not started.wait(30):
            raise RuntimeError("the job did not start within 30 s")
        os.rename(mount_b / name, mount_b / f"{name}.tmp")
        if not IS_CONTROL:
            capture_result(os.stat, mount_a / name)
        os.rename(mount_b / f"{name}.tmp", mount_b / name)
        renamed.set()
        result = wait_for_job()
        check_condition(result == str(mount_a / name), f"getcwd after 5 s: {result.replace(str(mount_a), '')}")


run_reproduction(rename_away_and_back)
