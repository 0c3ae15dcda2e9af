"""Two concurrent relocks give a session 257 locks, and then all its mutations fail with EINVAL.

1. One session holds the documented maximum of 256 explicit locks, each on the xattr group of one file.
2. Two threads lock the first file again at once, one with the size group added and one with the ownership group.
3. The session creates a file, and unlocks all files.

Expected: a relock either succeeds or gives ENOLCK. The create and the unlocks succeed, and the close leaves no lock.
With --control, the two relocks run one after the other.
"""
import signal
import sys
import threading
import time

from harness import capture_result, check_condition, fieldlock, measure_duration_s, run_reproduction

Groups = fieldlock.Groups
IS_CONTROL = "--control" in sys.argv
MAX_LOCK_COUNT = 256


def relock_concurrently(deployment):
    deployment.start_cluster()
    client = deployment.open_client()
    inodes = [client.create(f"/file-{index}") for index in range(MAX_LOCK_COUNT)]
    lock_blocks, relock_results = [], []

    def acquire_lock(inode, groups):
        lock_blocks.append(block := client.lock(inode, groups))
        block.__enter__()
        return "ok"

    def relock_first_file(groups):
        relock_results.append(capture_result(acquire_lock, inodes[0], Groups.XATTR | groups))

    for inode in inodes:
        acquire_lock(inode, Groups.XATTR)
    threads = [threading.Thread(target=relock_first_file, args=(groups,)) for groups in (Groups.SIZE, Groups.OWNERSHIP)]
    if IS_CONTROL:
        for thread in threads:
            thread.start()
            thread.join()
    else:
        # The pause of 0.1 s only ensures that both calls are in flight together.
        for process in deployment.server_processes.values():
            process.send_signal(signal.SIGSTOP)
        for thread in threads:
            thread.start()
        time.sleep(0.1)
        for process in deployment.server_processes.values():
            process.send_signal(signal.SIGCONT)
        for thread in threads:
            thread.join()
    print("the relocks gave", relock_results)
    create_result = capture_result(client.create, "/new")
    check_condition(isinstance(create_result, int), f"a create of the same session gave {create_result}")
    unlock_errors = [error for inode in inodes if (error := capture_result(client.unlock, inode))]
    check_condition(not unlock_errors, f"{len(unlock_errors)} of {len(inodes)} unlocks failed: {set(unlock_errors)}")
    client.close()
    with deployment.open_client() as other_client:
        duration_s = measure_duration_s(other_client.setxattr, inodes[-1], "user.a", b"1")
    check_condition(duration_s < 1.4, f"after the close, another session's setxattr took {duration_s:.2f} s")
    for block in lock_blocks:
        try:
            block.__exit__(None, None, None)
        except ValueError:  # The client is closed.
            pass


run_reproduction(relock_concurrently)
