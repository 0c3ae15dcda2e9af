"""The end of an inner `with client.lock(path)` block releases the lock of the outer block after a rename.

Steps: session A locks /new (outer block) and /current (inner block), and renames /new to /current. It leaves the inner
block. Still in the outer block, it reads a counter of the renamed file. Session B then locks that file and increments
the counter, and A writes its own increment. With --control, A removes /current and renames /new to /other.
Expected: A's write fails with LockLostError, or B's comes after it, so the counter equals the acknowledged increments.
Leaving the outer block raises nothing. 300 such replacements leave no lock behind that could cause ENOLCK.
"""
import sys
import time

from harness import capture_result, check_condition, fieldlock, run_reproduction

IS_CONTROL = "--control" in sys.argv
XATTR = fieldlock.Groups.XATTR


def publish_file(client):
    if IS_CONTROL:
        client.unlink("/current")
        client.rename("/new", "/other")
    else:
        client.rename("/new", "/current")


def check_lost_update(deployment):
    with deployment.open_client() as client_a, deployment.open_client() as client_b:
        client_a.create("/current")
        inode = client_a.create("/new")
        client_a.setxattr(inode, "user.count", b"0")
        increment_count = 0
        exit_error = None
        try:
            with client_a.lock("/new", XATTR):
                with client_a.lock("/current", XATTR):
                    publish_file(client_a)
                count = int(client_a.getxattr(inode, "user.count"))
                start_time = time.monotonic()
                with client_b.lock(inode, XATTR):
                    print(f"B acquired the lock after {time.monotonic() - start_time:.3f} s")
                    client_b.setxattr(inode, "user.count", b"%d" % (int(client_b.getxattr(inode, "user.count")) + 1))
                    increment_count += 1
                try:
                    client_a.setxattr(inode, "user.count", b"%d" % (count + 1))
                    increment_count += 1
                except fieldlock.LockLostError:
                    print("A's write raised LockLostError")
        except OSError as error:
            exit_error = error
        count = int(client_b.getxattr(inode, "user.count"))
        check_condition(count == increment_count,
                        f"the counter is {count} after {increment_count} acknowledged increments")
        check_condition(exit_error is None, f"the end of the outer block raised {exit_error!r}")


def check_lock_leak(deployment):
    with deployment.open_client() as client:
        for round_index in range(300):
            capture_result(client.create, "/current")
            client.create("/new")
            try:
                with client.lock("/new", XATTR), client.lock("/current", XATTR):
                    publish_file(client)
            except FileNotFoundError:
                pass
            except OSError as error:
                return check_condition(False, f"round {round_index}, with no block open, raised {error!r}")


def run_checks(deployment):
    deployment.start_cluster()
    check_lost_update(deployment)
    check_lock_leak(deployment)


run_reproduction(run_checks)
