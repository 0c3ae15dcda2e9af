# Bug: A SQLite connection that has lost its lock changes the next holder's journal or log

Found by an independent test of SQLite under lost locks, by a model. The scripts and tests are `lost_lock_rollback_removes_foreign_journal`, `exclusive_wal_commit_after_lost_lock` and `lost_lock_removes_foreign_log`.

- **Symptom.** A rollback truncated the next holder's journal, whose own rollback then left 2,569 of 3,000 rows changed. With `locking_mode=EXCLUSIVE`, commits went to a log that another mount had removed. A close removed the next holder's journal and log.
- **Cause.** SQLite locks only the database for those files. A lost lock covered only its own inode, and a log only through the locks of an index, which that mode lacks.
- **Fix.** Reads, writes, syncs, truncations and removals of `NAME-journal`, `NAME-wal` and `NAME-shm` confirm the calling process's locks of `NAME`. Its journal stays, and the next holder rolls it back as after a crash.
- **Cost.** A lookup in the mount's node table for each read and write. The rule applies to any program that uses such names.
- **Later.** A call that had passed this check could [still arrive late](bug-late-commit-destroys-next-journal.md).
