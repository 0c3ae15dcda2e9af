# Bug: a rename sends wrong `inotify` events for its target

State: fixed. Script and test: `inotify_wrong_for_assumed_target`. Found by an independent test of the mount, by a model that wrote none of the code.

- **Symptom.** A rename between two hard links sent `MOVED_FROM` and `MOVED_TO`, and a rename onto a watched file sent nothing.
- **Cause 1.** The mount answered the lookup of a rename's target as absent without a call. It ended when the guessed lookups were deleted.
- **Cause 2.** `DELETE_SELF` was still missing on Linux 7.3 if another mount had renamed the watched file. The kernel kept a dentry of the old name. A `stat`
  of that name made the event appear, and a `stat` of the new name or a delay did not.
- **Fix.** Before its reply to an unlink or a replacing rename, the mount sends `FUSE_NOTIFY_PRUNE` for that inode (`fuse_notify_prune`, fs/fuse).
- **Rejected.** Invalidating the old name: the mount would have to keep each file's names, and that notification takes the parent's lock, which a rename may hold.
- **Cost.** One write to `/dev/fuse` for each such call. Callers outside the mount's PID namespace get no pruning. It was not run on other kernels.
