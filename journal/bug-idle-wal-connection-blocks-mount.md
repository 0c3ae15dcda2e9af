# Bug: An idle SQLite connection that has lost its locks blocks all new ones

Found by an independent test of the mount, by a model. The script is `idle_wal_connection_blocks_mount`, which pauses a mount beyond its lock lease.

- **Symptom.** Each new connection on that mount failed with `locking protocol`, and the idle process died of `SIGBUS` at its next query.
- **Cause.** A writeback is refused while any owner that may write has a lost lock, and an idle connection stays such an owner. Its page fault failed for the same loss.
- **Fix.** An exclusive dead man switch shows that the other holders have lost theirs, and they no longer count as writers. Its holder resets the index. A page fault of an index needs no lock, because SQLite's next lock call or read fails.
- **Regressions.** The fix also applied to connections that were not idle, and [corrupted commits](bug-lost-wal-transaction-shares-index.md).
