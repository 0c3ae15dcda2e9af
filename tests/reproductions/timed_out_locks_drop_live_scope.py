"""Lock blocks that time out make the server drop the hold of another thread's open block. No other session exists.

Steps: for up to 30 s, four threads of a session run `lock` blocks on the xattr group of /file with a timeout of 1 ms.
A fifth thread runs blocks on its ownership group with the default timeout, and calls chmod in each.
Expected: no chmod raises LockLostError. With --control, all threads have the default timeout.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import capture_result, check_condition, fieldlock, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster()
    client = deployment.open_client()
    inode = client.create("/file")
    view = client if "--control" in sys.argv else client.with_timeout(0.001)
    deadline = time.monotonic() + 30
    errors = []

    def run_empty_block():
        with view.lock(inode, fieldlock.Groups.XATTR):
            pass

    def repeat_empty_blocks():
        while not errors and time.monotonic() < deadline:
            capture_result(run_empty_block)

    block_count = 0
    with ThreadPoolExecutor(4) as executor:
        for _ in range(4):
            executor.submit(repeat_empty_blocks)
        while not errors and time.monotonic() < deadline:
            block_count += 1
            with client.lock(inode, fieldlock.Groups.OWNERSHIP):
                if error := capture_result(client.chmod, inode, 0o644):
                    errors.append(error)
    check_condition(not errors, f"the chmods of {block_count} blocks gave the errors {errors}")


run_reproduction(run_scenario)
