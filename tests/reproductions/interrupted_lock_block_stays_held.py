"""A Python lock block that Ctrl-C interrupts while it waits acquires its lock later, and nothing releases it.

Steps: session B holds an explicit lock. Session A waits in `with client.lock(path)`, until SIGINT raises
KeyboardInterrupt, which the program handles. B unlocks, and calls chmod. A calls chmod three times, outside any block.
With --control, A waits in `with client.flock(path)`, which handles this case.
Expected: A's chmod calls succeed, as A is in no lock block.
"""
import os
import signal
import sys
import threading
import time

from harness import capture_result, check_condition, measure_duration_s, run_reproduction


def interrupt_lock(deployment):
    # The signal must arrive before A breaks B's lock, which takes one lease.
    deployment.start_cluster(lease_ms=10_000)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    client_a, client_b = deployment.open_client(), deployment.open_client()
    client_a.create("/file")
    method_name = "flock" if "--control" in sys.argv else "lock"
    with getattr(client_b, method_name)("/file"):
        threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
        try:
            with getattr(client_a, method_name)("/file"):
                raise RuntimeError("A entered the block before the signal")
        except KeyboardInterrupt:
            pass
    time.sleep(2)
    print(f"B's chmod took {measure_duration_s(client_b.chmod, '/file', 0o600):.2f} s")
    error_names = [capture_result(client_a.chmod, "/file", 0o644) for _ in range(3)]
    check_condition(not any(error_names), f"A's chmod calls gave {error_names} (ENOLCK is LockLostError)")


run_reproduction(interrupt_lock)
