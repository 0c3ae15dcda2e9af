"""A rename that fails with EEXIST or EISDIR first waits for one lease, and breaks the explicit lock on its source.

Steps: session A locks /source/NAME. Session B renames it with no_replace onto an existing file, or onto a directory, in
a directory of another shard. The destination exists before and after, so the rename can never write anything. Then A
sets an xattr under its lock.
Expected: the rename fails, and A's write succeeds.
With --control the destination is in /source, on the shard of the source.
"""
import sys
import time
from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
SHARD_BIT_OFFSET = 52


def rename_locked_files(deployment):
    deployment.start_cluster()
    with deployment.open_client() as holder, deployment.open_client() as renamer:
        source = holder.mkdir("/source")
        others = [holder.mkdir(f"/other{index}") for index in range(16)]
        others = [inode for inode in others if inode >> SHARD_BIT_OFFSET != source >> SHARD_BIT_OFFSET]
        for name, make_destination, no_replace in (("file", holder.create, True), ("directory", holder.mkdir, False)):
            destination = (source if IS_CONTROL else others.pop(), f"existing_{name}")
            make_destination(destination)
            inode = holder.create((source, name))
            with holder.lock(inode):
                start_time = time.monotonic()
                rename_result = capture_result(
                    lambda: renamer.rename((source, name), destination, no_replace=no_replace))
                duration_s = time.monotonic() - start_time
                write_result = capture_result(holder.setxattr, inode, "user.state", b"done")
            if rename_result not in ("EEXIST", "EISDIR"):
                raise RuntimeError(f"the rename returned {rename_result}")
            check_condition(write_result is None,
                            f"the rename onto a {name} returned {rename_result} after {duration_s:.2f} s; the holder's "
                            f"setxattr then returned {write_result or 'ok'} (ENOLCK is lock_lost)")


run_reproduction(rename_locked_files)
