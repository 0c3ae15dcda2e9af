# Bug: paused mount drops locked write

A pause of 2 s makes a mount drop a write under a valid byte-range lock. The write and the unlock succeed.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/paused_mount_drops_locked_write.py`.
A cause that was only read in the code is a suspicion.

- Observed: two mounts increment separate counters of a file under byte-range locks, and A is paused five times:
  `2 of 2783 increments were lost after a successful unlock; results of the final close: {None, 'EIO'}`; then 6 of 2,791.
- Repeats: 2 of 2 runs, and first in a fault load. Control (no pause): PASS.
- Cause (read): `publish_writes` (src/mount/lock_operations.cc) ignores errors, and `release_write_lock` does not check the error count, so an unlock never reports
  discarded writes. The loss is likely (inferred) because `WriteLock::prepare_to_write` trusts a `Stat` reply of any age: a mount that is paused during that round trip
  writes to the replaced generation after it resumes. `write` has not returned at that point, so it could check the age again and repeat the write.
