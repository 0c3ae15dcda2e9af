"""After a chmod or a truncation elsewhere, over 1,024 waiting stats block a mount until its timeout, and then fail.

Steps: 1,300 threads each call fstat once on a file of mount A, while A's process is paused for a moment. The file's
mode has been changed through mount B. A resumes, and an unrelated file is read through it. The same is repeated after
a truncation through B.
Expected: all calls succeed. --control leaves out the chmod and the truncation.
"""
import collections
import os
import signal
import sys
import threading

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
THREAD_COUNT = 1300


def check_queued_stats(deployment, descriptor, unrelated_path, change_name):
    results = []
    threads = [threading.Thread(target=lambda: results.append(capture_result(lambda: os.fstat(descriptor) and "ok")))
               for _ in range(THREAD_COUNT)]
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    for thread in threads:
        thread.start()
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    text = capture_result(unrelated_path.read_text)
    for thread in threads:
        thread.join()
    counts = dict(collections.Counter(results))
    check_condition(counts == {"ok": THREAD_COUNT}, f"after the {change_name}, the stats returned {counts}")
    check_condition(text == "text", f"the read of an unrelated file returned {text!r}")


def run_steps(deployment):
    deployment.start_cluster()
    # A deadlock lasts until any timeout, so the timeout can be long enough for a slow host.
    mount_a, mount_b = (deployment.start_mount(name, timeout_ms=120_000) for name in "ab")
    (mount_b / "unrelated").write_text("text")
    for name, flags, change in [("chmod", os.O_PATH, lambda path: path.chmod(0o600)),
                                ("truncation", os.O_RDONLY, lambda path: os.truncate(path, 1))]:
        (mount_b / name).write_text("text")
        descriptor = os.open(mount_a / name, flags)
        if not IS_CONTROL:
            change(mount_b / name)
        check_queued_stats(deployment, descriptor, mount_a / "unrelated", name)
        os.close(descriptor)


run_reproduction(run_steps)
