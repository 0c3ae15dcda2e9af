"""A lock holder's write to an unlocked group waits behind the waiter for that holder's lock, which then breaks the
lock.

Steps: session A locks the xattr group of /f. A responsive session has /f cached. Session B requests a lock on all
groups, and waits for A. 0.2 s later, A calls chmod, on which nobody holds a lock, and then setxattr. Both take
milliseconds alone.
Expected: the chmod does not wait for a lease, and the setxattr succeeds.
With --control no session has /f cached.
"""
import sys
import time
from harness import capture_result, check_condition, fieldlock, measure_duration_s, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv


def acquire_lock(deployment, inode):
    with deployment.open_client() as client, client.lock(inode):
        pass


def write_under_lock(deployment):
    # The fault lasts for a lease of any length. With a long one, a stall of the host does not break the lock.
    deployment.start_cluster(lease_ms=10_000)
    time.sleep(2)
    with deployment.open_client() as holder, deployment.open_client() as reader:
        inode = holder.create("/f")
        with holder.lock(inode, fieldlock.Groups.XATTR):
            for _ in range(0 if IS_CONTROL else 3):
                reader.stat(inode, groups=fieldlock.Groups.OWNERSHIP)
            wait_for_waiter = start_process(acquire_lock, deployment, inode)
            time.sleep(0.2)
            duration_s = measure_duration_s(holder.chmod, inode, 0o600)
            result = capture_result(holder.setxattr, inode, "user.state", b"done")
        wait_for_waiter()
    check_condition(result is None, f"the holder's chmod took {duration_s:.2f} s, and its setxattr then returned "
                                    f"{result or 'ok'} (ENOLCK is lock_lost)")


run_reproduction(write_under_lock)
