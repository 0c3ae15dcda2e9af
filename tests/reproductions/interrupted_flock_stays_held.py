"""FLOCK-1: a Python flock that a signal interrupts can acquire its lock afterwards, and nothing releases it.

Steps: session A holds the lock. B's wait for it is interrupted, and A releases the lock at once. Repeat 60 times.
Expected: the file can be locked again each time.
"""
import signal

from harness import capture_result, check_condition, run_reproduction


def take_lock(client, path):
    with client.with_timeout(20).flock(path):
        return "acquired"


def interrupt_waits(deployment):
    deployment.start_cluster()
    holder, waiter = deployment.open_client(), deployment.open_client()
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    for index in range(60):
        path = f"/file-{index}"
        holder.create(path)
        with holder.flock(path):
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.05)
                take_lock(waiter, path)
            except KeyboardInterrupt:
                pass
        result = capture_result(take_lock, holder, path)
        if result != "acquired":
            break
    check_condition(result == "acquired", f"after {index + 1} interruptions, flock gave {result}")


run_reproduction(interrupt_waits)
