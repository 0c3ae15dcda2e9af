# Bug: a mount whose data directory is frozen writes after the bind of a clone

State: open, and no fix was tried. Script: `blocked_mount_writes_after_bind_of_clone`. Found by an independent test of the latest fixes, by a model.

- **Symptom.** Freeze, snapshot, `bind` the snapshot, thaw: a mount of the original confirms an fsynced write, which the clone lacks.
- **Cause.** Only the thread that deletes contents checks the token, between its passes, and `bind` waits for just two intervals. A pass can block for longer.
- **Untried.** Permitting writes only within a bounded time after the last check of the token. That would also fix `cut_off_mount_writes_after_clone_bind`.
