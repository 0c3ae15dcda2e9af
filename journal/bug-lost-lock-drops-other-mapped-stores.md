# Bug: lost lock drops other mapped stores

While an idle process keeps a lost file lock, its mount drops the mapped stores of the file's valid lock holders.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/lost_lock_drops_other_mapped_stores.py`.
A cause that was only read in the code is a suspicion.

- Observed: an idle reader had a shared `flock` during a pause of mount A. After the pause, a new process on A takes an exclusive `flock`, stores and unlocks:
  `stored b'record 1', the unlock returned None, and B reads b'........'`, three times. An unrelated reader's `close` then takes the `EIO`, and
  `the writer's munmap and close returned None None`. It lasts until the idle process closes its descriptor.
- Repeats: 2 of 2 runs. Control (the idle process exits after the pause): PASS.
- Cause (read; the control agrees): for a write-back, `check_file_locks` (src/mount/lock_operations.cc) checks every owner of the inode on the mount
  (`info.writepage != 0`), even a shared lock on a read-only descriptor. One lost lock fails all write-backs, and the kernel drops the pages.
  `publish_writes` there ignores the failure, so the unlock succeeds. The error count of the file is not raised, so the first `close` of any process takes
  the error (as in `mapped_store_lost_in_outage`).
