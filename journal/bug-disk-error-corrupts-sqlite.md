# Bug: SQLite misses the loss of writes to its journal or log

Found by an independent test of SQLite under write errors of the data directory, by a model. The scripts are the tests.

After a failed background sync, the mount discards a file's unpublished writes. The file shrinks, and only `fsync`, `close` and an unlock reported that. A local file system keeps the size and the cached bytes.

| Script | Symptom | Fix |
|---|---|---|
| `disk_error_checkpoints_zeros_from_wal` | Another process appended to the log beyond the gap, and its checkpoint copied zeros over synced rows | Lost writes to the database or the log count like [lost stores of the index](bug-failed-writeback-tears-wal-commit.md). The next first connection recovers the log up to the gap |
| `disk_error_keeps_sqlite_rollback_applied` | A rollback took the short journal for a complete one, and kept the changes in its cache | The process loses its lock of the database at its next call on the journal, which includes the close. It then [cannot remove the journal](bug-lost-lock-changes-foreign-journal.md), and that error makes SQLite drop its cache |
| `disk_error_leaves_sqlite_locked` | The unlock of a writer's two bytes reported the loss, so SQLite never sent the last unlock | That unlock leaves the report to the last one |

- **Cost.** After such an error, a database in WAL mode is unavailable until all its connections have closed.
- **Rejected.** Failing `fstat` through the journal's descriptor: the kernel names no handle in that request.
- **Remains** (by reading). With `synchronous=OFF`, SQLite changes the database before its journal is durable, so such an error can corrupt it like a power loss. Other programs still see a shorter file until their `fsync` or `close` fails.
