"""After a chmod elsewhere, over 1,024 waiting stats block every call of a mount until its timeout, and then fail.

Steps: 1,300 threads each call fstat once on a file of mount A, while A's process is paused for a moment. The file's
mode has been changed through mount B. A resumes, and an unrelated file is read through it.
Expected: all calls succeed, well within the mount's timeout. --control leaves out the chmod.
"""
import collections
import os
import signal
import sys
import threading
import time

from harness import capture_result, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
THREAD_COUNT = 1300
TIMEOUT_S = 20


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = (deployment.start_mount(name, timeout_ms=TIMEOUT_S * 1000) for name in "ab")
    for name in ("file", "unrelated"):
        (mount_b / name).write_text("text")
    descriptor = os.open(mount_a / "file", os.O_PATH)
    if not IS_CONTROL:
        (mount_b / "file").chmod(0o664)
    results = []
    threads = [threading.Thread(target=lambda: results.append(capture_result(lambda: os.fstat(descriptor) and "ok")))
               for _ in range(THREAD_COUNT)]
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    for thread in threads:
        thread.start()
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    start_time = time.monotonic()
    wait_until(lambda: len(results) == THREAD_COUNT, 3)
    text = capture_result((mount_a / "unrelated").read_text)
    duration_s = time.monotonic() - start_time
    for thread in threads:
        thread.join()
    counts = dict(collections.Counter(results))
    check_condition(counts == {"ok": THREAD_COUNT}, f"the stats returned {counts}")
    check_condition(text == "text" and duration_s < TIMEOUT_S * 0.75,
                    f"the read of an unrelated file returned {text!r} after {duration_s:.1f} s")


run_reproduction(run_steps)
