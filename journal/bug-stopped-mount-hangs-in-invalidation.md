# Bug: A stopped or killed mount hangs in an invalidation

Found on commit 05c7f69 by an independent test of the mount, by a model. The scripts are in `tests/reproductions/`.

## Symptom

After SIGTERM or SIGKILL beside file I/O, the mount never exited, and its callers could not be killed until `umount -f`
(`stopped_mount_hangs_in_invalidation`).

## Cause

A notification waits uninterruptibly for a page, whose read or writeback only the mount answers. After SIGTERM the readers had ended, and
the loop joined the waiting thread. After SIGKILL that thread kept `/dev/fuse` open, so the kernel aborted nothing.

## Fix

A stopping mount answers each new request with `ENOTCONN` until its threads have ended. It has its own signal handler, because libfuse drops
a request that it reads after its exit flag is set. A child process, `ConnectionWatchdog`, writes to the connection's `abort` file when the
mount dies.

## Tests

The script, and `MountInode.AStoppedOrKilledMountExitsWhileItsInvalidationWaitsForAWriteback`.

## Cost

One idle process for each mount.

## Rejected options and what remains

A thread with its own cloned descriptor would not help: the kernel ends the unread requests only at the last close, and SIGKILL ends every
thread that could read them.

The hang remains if one SIGKILL reaches the child too, as for a whole cgroup, or if `fusectl` is neither mounted nor mountable.

No fix inside the process was found for that. In Debian's Linux 6.1.197, `fuse_dev_release` (fs/fuse/dev.c) aborts the connection only at the release of its last device, and a notification is a
write to such a device, which keeps it open. `fuse_reverse_inval_inode` (fs/fuse/inode.c) waits for the page's lock uninterruptibly. The other callers of `fuse_abort_conn` need a live process.
Untried: replacing every notification that can wait for a page by a system call on the mount, from a thread without the device.
The unit `fieldlock-mount@.service` avoids the first with `KillMode=process`, and ends either with a forced, lazy unmount in `ExecStopPost` (`unit_aborts_hung_mount`). The script runs the unit's commands; no test runs it under systemd.
