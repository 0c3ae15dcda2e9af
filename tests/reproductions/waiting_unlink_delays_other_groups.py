"""While an unlink waits for a lock on the xattr group, writes of the size group wait for that lock too.

1. A client takes an explicit lock on the xattr group of /file, and makes no further call. Another one unlinks /file.
2. Meanwhile a live client caches the file's size, and a fourth client truncates the file, twice, 0.4 s apart.

Expected: each truncate takes one round trip to the live reader, since nobody has locked the size.
With --control, a setxattr waits for the lock in place of the unlink.
"""
import sys
import threading
import time

from harness import capture_result, check_condition, fieldlock, run_reproduction

IS_CONTROL = "--control" in sys.argv


def truncate_beside_waiter(deployment):
    deployment.start_cluster()
    holder, waiter, reader, writer = (deployment.open_client() for _ in range(4))
    holder.create("/file")
    time.sleep(2)
    with holder.lock("/file", fieldlock.Groups.XATTR):
        arguments = (waiter.setxattr, "/file", "user.a", b"1") if IS_CONTROL else (waiter.unlink, "/file")
        thread = threading.Thread(target=capture_result, args=arguments)
        thread.start()
        time.sleep(0.05)
        inode = reader.stat("/file").st_ino
        for size in (1, 2):
            reader.stat(inode, groups=fieldlock.Groups.SIZE)
            start_time = time.monotonic()
            result = capture_result(writer.truncate, inode, size) or "ok"
            duration_s = time.monotonic() - start_time
            check_condition(duration_s < 0.5, f"truncate to {size} gave {result} after {duration_s:.2f} s")
            time.sleep(0.4 if size == 1 else 0)
        thread.join()


run_reproduction(truncate_beside_waiter)
