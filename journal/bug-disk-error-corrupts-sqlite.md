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
- **Remains.** Other programs still see a shorter file until their `fsync` or `close` fails.

## With `synchronous=OFF`

Suspected by reading, and reproduced in two ways.

| Script | Symptom | State |
|---|---|---|
| `disk_error_corrupts_unsynced_sqlite` | The mount first synced the database's growth at the unlock, after the journal's removal. The `COMMIT` succeeded, and the whole database was `malformed` | Fixed, and the script is the test. That publication now precedes the removal or truncation of the journal. After a loss the process loses its lock, so the next holder rolls back |
| `disk_error_shortens_unsynced_journal` | A background sync of the journal failed after pages had spilled into the database. The rollback left 93 of 100 rows changed | **Open** |

A sync of the journal before each write to the database was built, and the second script's update then failed with `database or disk is full` instead. But this mode spills one page at a time.
An update of 3,000 rows of 3 KB took 8.0 to 9.7 s instead of 0.7 to 1.1 s, in three alternating runs on a loaded host. It was not kept: the only purpose of that setting is to give up such syncs.

Publishing the journal's size despite the error was rejected by reading. A content file that is then too short makes the journal unreadable, and with it the database, in every mode.
By reading, the first fix also misses the commits of `journal_mode=PERSIST` or `locking_mode=EXCLUSIVE`, and the restart of a log, which are plain writes.
It only moves a publication forward, except with both `locking_mode=EXCLUSIVE` and `journal_mode=TRUNCATE`, where it adds one to each commit. That cost was not measured.
