"""A lock block that ends with `unknown` leaves a hold that the session's later blocks no longer release.

1. `lock` blocks with a timeout of 1 ms run until 20 have raised UnknownOutcomeError. There is no other session.
2. The program retries with the default timeout, and that block succeeds and ends. Then another session writes.

Expected: no block is open, so the write does not wait for a lease. With --control, step 1 has the default timeout.
"""
import sys
import time

from harness import MissedRaceError, check_condition, fieldlock, measure_duration_s, run_reproduction


def count_unknown_outcomes(client, inode):
    unknown_count = 0
    for _ in range(300):
        try:
            with client.lock(inode, fieldlock.Groups.XATTR):
                pass
        except fieldlock.UnknownOutcomeError:
            unknown_count += 1
            if unknown_count == 20:
                break
        except fieldlock.RetryError:
            pass
    return unknown_count


def run_scenario(deployment):
    deployment.start_cluster()
    holder, writer = deployment.open_client(), deployment.open_client()
    inode = holder.create("/file")
    is_control = "--control" in sys.argv
    if not count_unknown_outcomes(holder if is_control else holder.with_timeout(0.001), inode) and not is_control:
        raise MissedRaceError("no lock had an unknown outcome")
    time.sleep(2)
    with holder.lock(inode, fieldlock.Groups.XATTR):
        holder.setxattr(inode, "user.key", b"holder")
    time.sleep(2)
    print(deployment.run_cli("locks", "/file").stdout)
    duration_s = measure_duration_s(writer.setxattr, inode, "user.key", b"writer")
    check_condition(duration_s < 1, f"the write waited {duration_s:.2f} s")


run_reproduction(run_scenario)
