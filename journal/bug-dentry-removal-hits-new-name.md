# Bug: The removal of a cached name hits the inode that has taken it

State: fixed on kernels with `FUSE_NOTIFY_PRUNE`, open on others. Found by an independent test of the fixes of removed files and the data directory, by a model.
The script is `tests/reproductions/dentry_removal_hits_new_name.py`.

- **Symptom.** Another client removed a file, and a queued rename on the mount gave its name to a directory. A tmpfs beneath that was unmounted, and `getcwd` in it gave `ENOENT`.
- **Cause.** A regression of [the removal of dentries](bug-bound-removed-file-is-reclaimed.md). The notification by name waits for the directory's lock, and the kernel's `fuse_reverse_inval_entry`
  calls `d_invalidate` before it compares the node id.
- **Fix.** The mount prunes by inode, and uses names only if the kernel refuses that. A dentry in use stays, and a later report prunes it.
- **Test.** The script, by hand. It stays an expected failure for older kernels. `cached_name_keeps_removed_contents` shows that the prune frees the contents.
- **Cost.** Deletion can start a fifth of a retention later after the last close. By reading: a prune never ends an `inotify` watch, which keeps the contents until it ends.
- **Untried fix** for older kernels: delay each local request that would set the name while its notification is pending. That deadlocks unless the request fails and is repeated, because it holds the directory's lock.
