# Bug: the truncation of a holder applies after its file lock has ended

State: fixed. Script: `ftruncate_applies_after_lost_lock`. Found by an independent test of the mount, by a model that wrote none of the code.

- **Symptom.** A holder was cut off and called `ftruncate(0)`. The next holder wrote and synced a record. When the link returned, the `ftruncate` succeeded and
  emptied the file. Through a second descriptor of the process, it also succeeded after the repair.
- **Cause 1.** The mount checked the lock once, and the library then resent the request for 30 s. The cluster did not know that it depended on a lock.
- **Cause 2.** The check found an owner by the handle or by `lock_owner`. libfuse passes that only for direct reads and writes, and `truncate` and `O_TRUNC` have no handle.
- **Fix.** `SetSize` carries a `FileLockFence`: the lock lease and the owner. The inode's shard also keeps its file locks, so the plan checks the fence in the
  step that commits, and before it recalls the next holder's write lock. A refused request is repeated if another thread has merely unlocked.
  A call whose handle holds no lock is under the locks of its process, found by `tgkill`. That covers reads, writes, `fallocate` and `fsync` too.
- **Rejected.** Taking the write lock first, as writes do, and sending `Truncate{writer}`. It needs no new field, but a next holder that has only read
  recalls nobody, so the file would still shrink under its lock. Reading `lock_owner` from the raw request would serve only POSIX locks and truncations.
- **Tests.** The script, `FileLockScenario.AFencedTruncationAppliesOnlyWhileItsLockIsHeld`, and in `FileLockMount`:
  `AProcessThatHasLostALockCannotChangeTheFileThroughAnotherDescriptor` and `ATruncationSucceedsWhileAnotherThreadLocksAndUnlocks`.
- **Cost.** A field in the protocol, and no further call to the cluster. `flock` reads `/proc/TID/status`. A process with a lost lock cannot use the file through
  unlocked descriptors either, and callers of other PID namespaces share that state.
- **Remains** (read, not reproduced). A mount that is paused between its last check and its `pwrite` writes late, unless the next holder has written. No call can fence
  a write to the data directory. A child that opens the file itself, as under `flock FILE COMMAND`, is not known to depend on its parent's lock.
- **Rejected for the late write.** Each new holder could take the write lock from a silent writer, which replaces the generation. But a reader would then wait for a copy of the whole file, and get `ENOLCK` without space for it,
  after every crash of a writer. The grant of a file lock does not say whether it follows an expiry, so it would also recall live writers. This was not built.
