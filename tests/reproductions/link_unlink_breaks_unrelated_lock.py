"""The unlink of a link that is not the last one breaks an explicit lock on the xattr group.

Steps: session A holds an exclusive lock on only the xattr group of /d0/keep. For 8 s, four other sessions each add a
hard link to that file under a name of their own and unlink it again. /d0/keep is never removed, so these calls write
only the link group. Then A sets an xattr.
Expected: A's write succeeds, because no call wrote or locked the xattr group.
With --control only one session links and unlinks.
"""
import sys
import time
from harness import capture_result, check_condition, fieldlock, measure_duration_s, run_reproduction, start_process

SESSION_COUNT = 1 if "--control" in sys.argv else 4


def link_and_unlink(deployment, inode, path, end_time):
    max_duration_s = 0
    with deployment.open_client() as client:
        while time.monotonic() < end_time:
            client.link(inode, path)
            max_duration_s = max(max_duration_s, measure_duration_s(client.unlink, path))
    return round(max_duration_s, 2)


def hold_xattr_lock(deployment):
    deployment.start_cluster()
    with deployment.open_client() as holder:
        for index in range(4):
            holder.mkdir(f"/d{index}")
        inode = holder.create("/d0/keep")
        with holder.lock(inode, fieldlock.Groups.XATTR):
            end_time = time.monotonic() + 8
            waiters = [start_process(link_and_unlink, deployment, inode, f"/d{index}/link", end_time)
                       for index in range(SESSION_COUNT)]
            print("longest unlink of each session in s:", *(wait() for wait in waiters))
            result = capture_result(holder.setxattr, inode, "user.state", b"done")
        check_condition(result is None, f"the holder's setxattr returned {result or 'ok'} (ENOLCK is lock_lost)")


run_reproduction(hold_xattr_lock)
