# Bug: ftruncate applies after lost lock

The ftruncate of a cut-off holder applies after its lock has ended, and destroys the next holder's fsynced bytes.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/ftruncate_applies_after_lost_lock.py`.
A cause that was only read in the code is a suspicion.

- Observed: A holds the lock, is cut off, and calls `ftruncate(0)`. After the lock lease B gets the lock, writes, fsyncs and closes. A's link returns.
  `flock: the old holder's call returned None; the file has b''`; the same for `lockf`, and for `other_descriptor`.
- Repeats: 2 of 2 runs, all three cases. Control (`pwrite` in place of `ftruncate`): PASS, `EIO` and B's record is intact.
- Cause 1 (read; the control agrees): `handle_setattr` (src/mount/attribute_operations.cc) calls `check_file_locks` once, at the start, when the lease still has up
  to 10 s. The library then resends the `SetSize` for the mount's whole timeout (30 s). Nothing fences it at the server: `Acquire{should_truncate}` and
  `Truncate{}` recall any holder, and `WriteLock::truncate_file` falls back to them if `Truncate{writer}` gives `lock_lost`. Writes check again after they hold the write lock.
- Cause 2 (`other_descriptor`; no call is in flight during the outage): `check_file_locks` finds a POSIX owner by the handle that locked, or by `info.lock_owner`,
  which libfuse does not fill in for a setattr. So `ftruncate` through the process's second descriptor is never refused, while `pwrite` through it is.
- Same mistake elsewhere (guess): a paused mount; a timed-out `ftruncate` that applies later; `fallocate`, `fsync` and cached reads through a second descriptor (cause 2).
