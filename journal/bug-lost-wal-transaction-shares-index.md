# Bug: A SQLite transaction that has lost its locks shares the index with its successor

Found by an independent test of [an earlier fix](bug-idle-wal-connection-blocks-mount.md), by a model. All three are regressions of that fix, and their scripts are the tests.

| Script | Symptom after a pause beyond the lock lease |
|---|---|
| `lost_wal_rollback_corrupts_new_commit` | The old transaction's rollback zeroed the index entries of a new one, whose successful commit changed 862 of 3,000 rows |
| `exclusive_wal_rollback_corrupts_new_commit` | The same with `locking_mode=EXCLUSIVE`, which takes no transaction locks and so counted as idle |
| `lost_wal_reader_uses_foreign_index` | A reader found its pages missing from another mount's index, and read their older versions from the cache |

- **Cause.** That fix let the index change beneath every process that had lost its locks. Only an idle one makes a lock call before it uses its mapping again.
- **Fix.** A holder is in a transaction while it has a transaction lock or the exclusive lock of the database. After its loss, no connection on that mount can reset the index, and each read of the index first drops the cached pages of the database and the log. [Reads of those fail](bug-lost-wal-lock-mixes-snapshots.md).
- **Cost.** After a loss, a connection with the exclusive lock blocks the database on its mount until it closes, as it did before the loss. A page fault of an index confirms the leases of running transactions.
- **Rejected.** Undoing the earlier fix: each idle connection would block its mount again, and a failed page fault kills the process.
- **The first script** was changed. The refusal of reads already stopped its second connection, at a statement outside its `try`. It now also asks for the lock of a reset directly.
