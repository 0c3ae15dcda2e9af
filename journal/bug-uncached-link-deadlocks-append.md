# Bug: An append deadlocks with the removal of a hard link

A regression of [the walk by cached paths](bug-unprivileged-mount-reads-zeros.md). Found by an independent test of the mount's fixes, by a model. The script is `uncached_link_deadlocks_append`.

- **Symptom.** Without `CAP_DAC_READ_SEARCH`, an append failed with `EAGAIN` at its timeout.
- **Cause.** A walk to a name without a dentry waited for the directory's lock. An `unlink` held that, and waited for the file's lock. The append held that, and waited for the walk's refresh.
- **Fix.** A write waits only for refreshes that have opened the inode. The corrections of the size, which had the same walk, try the caller's descriptors first.
- **Remains** (by reading). A walk for the mode, or for a caller without a descriptor, can still wait for its 5 s.
