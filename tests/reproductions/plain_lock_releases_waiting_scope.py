"""A plain `Lock` replaces the hold of a `ScopedLock` that was waiting with it, so the open scope excludes nobody.

1. Another session holds the xattr lock of /file. Thread 1 waits in ScopedLock::acquire, and then thread 2 in `Lock`.
2. The other session unlocks. Both threads get their locks, and thread 2 calls `Unlock`. The scope stays open.
3. Thread 1 writes, and the other session asks for the exclusive lock with a timeout of half a lease.

Expected: the write succeeds, and the other session waits. With --control, `Lock` begins after the scope has its lock.
"""
import subprocess
import sys

from harness import check_condition, run_reproduction


def run_scenario(deployment):
    executable_path = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    output = subprocess.check_output([executable_path, deployment.config_path, str(int("--control" in sys.argv))],
                                     text=True)
    write_status, conflict_result = output.split()
    check_condition(write_status == "ok", f"the write in the open scope gives {write_status}")
    check_condition(conflict_result == "waits", f"the other session's exclusive lock: {conflict_result}")


run_reproduction(run_scenario)
