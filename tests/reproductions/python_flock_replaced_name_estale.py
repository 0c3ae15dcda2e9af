"""Python's flock and lockf raise ESTALE for a path that always exists, if another client replaces the file.

Steps: one process keeps publishing /current by create and rename. Another enters `with client.flock("/current")` and
`with client.lockf("/current")` 200 times each. With --control, the first process renames to another name.
Expected: every block is entered, as with open and flock on Linux; a path whose inode goes during a call is resolved
again.
"""
import collections
import sys
import threading

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def lock_replaced_file(deployment):
    deployment.start_cluster()
    publisher, locker = deployment.open_client(), deployment.open_client()
    publisher.create("/current")
    stop_event = threading.Event()

    def publish_files():
        while not stop_event.is_set():
            publisher.create("/new")
            publisher.rename("/new", "/other" if IS_CONTROL else "/current")

    def enter_block(method):
        with method("/current"):
            return "ok"

    thread = threading.Thread(target=publish_files)
    thread.start()
    for method in (locker.flock, locker.lockf):
        results = collections.Counter(capture_result(enter_block, method) for _ in range(200))
        check_condition(results["ok"] == 200, f"{method.__name__}: {dict(results)}")
    stop_event.set()
    thread.join()


run_reproduction(lock_replaced_file)
