# Bug: an unlock succeeds although a write under the lock was lost

State: fixed. Script: `paused_mount_drops_locked_write`. Found by an independent test of the mount, by a model that wrote none of the code.

- **Symptom.** Two mounts incremented counters of one file under byte-range locks, and one was paused for 2 s. 2 of 2,783 increments were lost after a successful unlock.
- **Cause.** The pause cost the mount its write lock, which lasts far less than a file lock, and it discarded a write that the next writer's copy lacked. The unlock ignored that.
- **Fix.** An owner that may write remembers the file's error count. Its unlock fails with `EIO` if the count has risen, and still unlocks.
- **Tests.** The script, and `FileLockMount.ALostLockRefusesStoresOnlyIfItsHolderMayWriteAndTheUnlockReportsThat`. The script's docstring always allowed a failed unlock,
  but its code raised the error. It now accepts either value after `EIO`, and still fails on 05c7f69 (4 of 2,485).
- **Cost.** The unlock also fails if the lost write was another process's on that mount.

## The write lock

A mount that was paused during the confirmation of its write lock then wrote to a replaced generation. `WriteLock::prepare_to_write` now
repeats a confirmation that is over half a lease old. The script misses its race in some runs on commit 05c7f69.
