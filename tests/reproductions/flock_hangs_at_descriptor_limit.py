"""With the mount process at its descriptor limit, its first blocking flock of an unlocked file never returns.

Steps: lower the RLIMIT_NOFILE of a mount with a timeout of 3 s to 256. Open and read files until that fails. Call flock
with LOCK_EX on one of them, which nobody has locked.
Expected: the lock, or an error such as ENOLCK, within 30 s. With --control, 100 files are open.
"""
import errno
import fcntl
import os
import resource
import signal
import sys

from harness import capture_result, check_condition, run_reproduction

TIMEOUT_S = 30


def raise_timeout(*_):
    raise OSError(errno.ETIME, f"no result within TIMEOUT_S={TIMEOUT_S}")


def lock_at_limit(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a", timeout_ms=3000), deployment.start_mount("b")
    for index in range(300):
        (mount_b / f"input{index}").write_bytes(b"input")
    resource.prlimit(deployment.mount_processes["a"].pid, resource.RLIMIT_NOFILE, (256, 256))
    descriptors = [capture_result(os.open, mount_a / f"input{index}", os.O_RDONLY)
                   for index in range(100 if "--control" in sys.argv else 300)]
    print("the last open returned", descriptors[-1])
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(TIMEOUT_S)
    result = capture_result(fcntl.flock, descriptors[0], fcntl.LOCK_EX)
    check_condition(result != "ETIME", f"flock returned {result}" if result != "ETIME" else
                    f"flock of an unlocked file still waited after {TIMEOUT_S} s")
    for descriptor in descriptors[1:20]:
        os.close(descriptor)
    signal.alarm(10)
    print("after 19 closes, flock returned", capture_result(fcntl.flock, descriptors[0], fcntl.LOCK_EX))
    signal.alarm(0)


run_reproduction(lock_at_limit)
