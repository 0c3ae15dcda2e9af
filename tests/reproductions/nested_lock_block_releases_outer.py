"""The end of a second lock block on the same inode releases the lock and the fence of a block that is still open.

Steps: session A reads a counter inside `with client.lock(path)`, and calls a helper that takes the same lock in a block
of its own. Session B then locks the file and increments the counter. A, still in its block, writes its increment. With
--control, the helper locks another file.
Expected: the helper's block is refused, or A's write raises LockLostError; the counter equals the acknowledged
increments.
"""
import sys
import time

from harness import capture_result, check_condition, fieldlock, run_reproduction

XATTR = fieldlock.Groups.XATTR


def record_owner(client, path):
    with client.lock(path, XATTR):
        client.setxattr(path, "user.owner", b"A")


def increment_concurrently(deployment):
    deployment.start_cluster()
    client_a, client_b = deployment.open_client(), deployment.open_client()
    client_a.create_many(["/file", "/other"])
    client_a.setxattr("/file", "user.count", b"0")
    with client_a.lock("/file", XATTR):
        count = int(client_a.getxattr("/file", "user.count"))
        try:
            record_owner(client_a, "/other" if "--control" in sys.argv else "/file")
        except Exception as error:
            print(f"the helper raised {error!r}")
        start_time = time.monotonic()
        with client_b.lock("/file", XATTR):
            print(f"B acquired the lock after {time.monotonic() - start_time:.3f} s")
            client_b.setxattr("/file", "user.count", b"%d" % (int(client_b.getxattr("/file", "user.count")) + 1))
        error_name = capture_result(client_a.setxattr, "/file", "user.count", b"%d" % (count + 1))
    increment_count = 1 if error_name else 2
    count = int(client_b.getxattr("/file", "user.count"))
    check_condition(count == increment_count, f"the counter is {count} after {increment_count} acknowledged increments")


run_reproduction(increment_concurrently)
