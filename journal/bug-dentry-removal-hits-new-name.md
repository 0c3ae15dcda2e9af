# Bug: The removal of a cached name hits the inode that has taken it

Fixed. Found by an independent test of the fixes of removed files and the data directory, by a model.
The script is `tests/reproductions/dentry_removal_hits_new_name.py`.

- **Symptom.** Another client removed a file, and a queued rename on the mount gave its name to a directory. A tmpfs beneath that was unmounted, and `getcwd` in it gave `ENOENT`.
- **Cause.** A regression of [the removal of dentries](bug-bound-removed-file-is-reclaimed.md). The notification by name waits for the directory's lock, and the kernel's `fuse_reverse_inval_entry`
  calls `d_invalidate` before it compares the node id.
- **Fix.** The mount prunes by inode. A dentry in use stays, and a later report prunes it. On a kernel without `FUSE_NOTIFY_PRUNE`, a thread of the mount looks up the file's cached path,
  and gets `ENOENT` only while that name still has the removed file. The kernel then drops the dentry that it has revalidated, whatever has the name by then. No notification by name is left.
- **Test.** The script, by hand. It makes the prune fail, as an older kernel does, and failed before the fix. `cached_name_keeps_removed_contents` shows that both ways free the contents.
- **Cost.** Deletion can start a fifth of a retention later after the last close. By reading: neither way ends an `inotify` watch, which keeps the contents until it ends.
  On older kernels each removed file costs a path walk, during which an `umount` gives `EBUSY`, and a file beneath another mount keeps its contents until the kernel evicts its dentry.
- **Not chosen.** Delaying each local request that would set the name while its notification is pending. It holds the directory's lock, so it would have to fail and use the kernel's one retry.
