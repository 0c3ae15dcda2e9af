"""A nested lock queues behind the waiter that its enclosing lock blocks, if a second waiter follows that one.

Steps: session A takes a shared lock on the xattrs of a file. Session B calls setxattr, and waits. Session C asks for
a shared lock on the xattrs, and waits behind B. A then takes a nested exclusive lock on the xattrs, and writes one.
Expected (CHANGELOG): the nested lock is granted at once, and no lock is broken.
With --control, there is no session C.
"""
import sys
import time

from harness import capture_result, check_condition, fieldlock, run_reproduction, start_process

XATTR = fieldlock.Groups.XATTR


def write_xattr(deployment, inode):
    with deployment.open_client() as client:
        time.sleep(1)
        client.setxattr(inode, "user.state", b"B")


def take_shared_lock(deployment, inode):
    with deployment.open_client() as client:
        time.sleep(1.5)
        if "--control" not in sys.argv:
            with client.lock(inode, XATTR, shared=True):
                pass


def run_scenario(deployment):
    deployment.start_cluster(lease_ms=5000)
    with deployment.open_client() as client:
        inode = client.create("/file")
        client.setxattr(inode, "user.state", b"initial")
    waiters = [start_process(function, deployment, inode) for function in (write_xattr, take_shared_lock)]
    with deployment.open_client() as client, client.lock(inode, XATTR, shared=True):
        value = client.getxattr(inode, "user.state")
        time.sleep(2)
        start_time = time.monotonic()
        with client.lock(inode, XATTR):
            duration_s = time.monotonic() - start_time
            new_value = client.getxattr(inode, "user.state")
            result = capture_result(client.setxattr, inode, "user.state", value + b"+A")
    check_condition(new_value == value, f"the nested lock took {duration_s:.2f} s, and the xattr went from {value} "
                    f"to {new_value} inside the enclosing lock; A's write gave {result or 'ok'}")
    for wait in waiters:
        wait()


run_reproduction(run_scenario)
