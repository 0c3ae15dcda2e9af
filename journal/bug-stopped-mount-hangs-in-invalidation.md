# Bug: stopped mount hangs in invalidation

A mount that gets SIGTERM or SIGKILL beside file I/O never exits, and its callers never return.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/stopped_mount_hangs_in_invalidation.py`.
A cause that was only read in the code is a suspicion.

- Observed: `mapping-SIGTERM-4: the mount hangs; after a further SIGKILL has_exited=False, is_invalidating=True, unkillable callers: 1, exit code of
  fusermount3 -u: 1`. The same with SIGKILL, and with both signals for plain `read` beside `pwrite` without any mapping or lock (within 12 trials each).
  One process that inserts into SQLite in WAL mode: 3 of 8 SIGKILLs. Only `umount -f` (an abort of the connection) ends it.
- Repeats: 3 of 3 runs, all four cases each. Control (the workload ends before the signal): PASS, 100 of 100 mounts exit.
- Cause (confirmed by /proc/TID/stack): a thread of the mount is in `FileSystem::invalidate_pages` (src/mount/file_system.cc):
  `writev(/dev/fuse) > fuse_reverse_inval_inode > invalidate_inode_pages2_range > [fuse_launder_folio >] folio_wait_bit_common`, in state D. It waits for a
  READ or a write-back that only this process can answer. After SIGTERM the readers have left their loop (`RequestLoop::run_reader`), and `stop_threads`
  joins that thread before the unmount. After SIGKILL that thread keeps the descriptor table, so /dev/fuse is never closed and the kernel aborts nothing.
- Same mistake elsewhere (read): every caller of `invalidate_pages` (handle_write, lock_operations.cc, size_growth.cc) and `fuse_lowlevel_notify_store`.
  A crash or an OOM kill acts like SIGKILL. kernel_walk.cc (`isolate_thread`) avoids the same hazard for path walks, but a notification needs the descriptor,
  so SIGKILL probably needs a separate process that aborts the connection.
