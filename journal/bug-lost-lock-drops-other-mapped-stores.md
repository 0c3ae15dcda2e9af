# Bug: one process's lost file lock silently drops other processes' mapped stores

State: fixed. Script: `lost_lock_drops_other_mapped_stores`. Found by an independent test of the mount, by a model that wrote none of the code.

- **Symptom.** An idle reader kept a shared `flock` through a pause of its mount. Afterwards a new process locked the file, stored into a mapping and unlocked.
  The unlock succeeded, and the store never reached the file.
- **Cause.** A writeback names no process, so every lost lock of the file refused it. The unlock ignored the failure.
- **Fix.** Only an owner that locked exclusively, or through a writable descriptor, refuses writebacks. Such an owner also remembers the file's error count,
  and its unlock fails with `EIO` if the count has risen.
- **Rejected.** Accepting a writeback whenever some process has a valid lock. The page is shared, so it would also carry the stores of the lost holder.
- **Tests.** The script, and `FileLockMount.ALostLockRefusesStoresOnlyIfItsHolderMayWriteAndTheUnlockReportsThat`.
- **Cost.** While a possible writer keeps its lost lock, all stores to that file on its mount still fail, now with `EIO` at the unlock, `msync`, `fsync` and `close`.
