"""A write of one key lifts another writer's suspension of new grants, so an unlink starves.

1. Every 50 ms a short-lived process stats /log, and exits without closing its session, as a killed job does.
2. One client truncates /log, and another sets an xattr of it. Each pauses for 0.3 s after its write.
3. A third client unlinks /log, with a timeout of 20 s.

Expected: the unlink waits for all holders at once, for 1.01 leases (1.5 s) plus its latency, as each other write does.
With --control, the writers of step 2 stop before step 3. With --closing, the readers close their sessions.
"""
import os
import sys
import threading
import time

from harness import capture_result, check_condition, measure_duration_s, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
MAX_UNLINK_DURATION_S = 2.5


def run_readers(deployment):
    while True:
        if not os.fork():
            client = deployment.open_client()
            capture_result(client.stat, "/log")
            if "--closing" in sys.argv:
                client.close()
            os._exit(0)
        os.wait()
        time.sleep(0.05)


def starve_unlink(deployment):
    deployment.start_cluster()
    with deployment.open_client() as client:
        client.create("/log")
    start_process(run_readers, deployment)
    stop_event = threading.Event()
    write_durations_s = []

    def run_writer(function, *arguments):
        while not stop_event.wait(0.3):
            write_durations_s.append(measure_duration_s(capture_result, function, "/log", *arguments))

    writers = [threading.Thread(target=run_writer, args=(deployment.open_client().truncate, 100)),
               threading.Thread(target=run_writer, args=(deployment.open_client().setxattr, "user.progress", b"1"))]
    for writer in writers:
        writer.start()
        time.sleep(0.9)
    if IS_CONTROL:
        stop_event.set()
        for writer in writers:
            writer.join()
    time.sleep(2)
    with deployment.open_client(timeout=20) as client:
        start_time = time.monotonic()
        result = capture_result(client.unlink, "/log") or "ok"
        duration_s = time.monotonic() - start_time
    stop_event.set()
    print(f"the longest of {len(write_durations_s)} other writes took {max(write_durations_s):.2f} s")
    check_condition(duration_s <= MAX_UNLINK_DURATION_S, f"the unlink gave {result} after {duration_s:.2f} s")


run_reproduction(starve_unlink)
