# Locks of removed inodes count toward a session's limit

**Found by** an independent test of the libraries, by a model. Its script, `removed_inodes_exhaust_session_locks`, was not kept, because it shows a stated limit.

**How it showed.** A session that created, locked and unlinked files, and never unlocked, got `ENOLCK` from the 257th lock.

**Cause.** The servers drop a lock with its inode. The library keeps every lock until its `Unlock`, because a lost lock must go on fencing the session's writes.

**Not changed.** The library does not learn of a removal, and an `Unlock` of the removed path frees the entry. `limits.md` now states what counts. A check of every entry at the
limit was considered: it would add up to 256 reads to a call that otherwise fails at once, for a program that omits its unlocks.
