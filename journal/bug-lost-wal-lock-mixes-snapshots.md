# Bug: A SQLite transaction that has lost its locks reads a later commit

An independent test of the mount under load, by a model, saw `database disk image is malformed` after lost locks, and suspected cached pages. The script and test is `lost_wal_lock_mixes_snapshots`.

- **Symptom.** After a pause of its mount beyond the lock lease, a read transaction in WAL mode returned rows of two commits, without an error. The next transaction got no error either.
- **Cause.** Only a read that reaches the mount checks the caller's locks, and other processes had filled the page cache with newer pages. After an unlock that failed, SQLite began its next transaction without a lock call.
- **Fix.** The mount tracks the transaction locks of an index. While an owner that has lost its locks or stores has one, reads, writes and truncations of the database and its log fail for every caller on that mount. The unlock succeeds, so that the next transaction makes a lock call, which fails.
- **Cost.** That mount cannot use the database until the transaction ends, which SQLite's retries of a refused lock can delay by seconds.
- **Wrong guess.** `malformed` need not show a wrong page. SQLite's `unixRead` turns `EIO` into `SQLITE_IOERR_CORRUPTFS`, which reaches the application as `SQLITE_CORRUPT`.
- **Also seen**, under load before and after this fix: a process that has lost its locks can [die of `SIGBUS`](bug-lost-lock-kills-mapped-reader.md).

## With a rollback journal

Suspected by reading. The script and test is `lost_lock_mixes_sqlite_commits`, whose transaction read rows of two commits.

- **Fix.** Without an index, the lock of the database lasts only for a transaction. While any process has lost it, reads and writes of the database fail for every caller on that mount.
- **Second fault**, seen by an independent test of lost locks, by a model. A writer's connection failed until its close: its unlock of two bytes reported the loss, so SQLite never sent the unlock that ends it. The first unlock now succeeds, and the rest stays lost until the second.
- **Cost.** Some idle connections keep that lock without an index: those with `locking_mode=EXCLUSIVE`, and those in WAL mode that cannot write the index or were refused it. After a loss, they block the database on their mount until they close.
- **Remains.** A connection with `locking_mode=EXCLUSIVE` [makes no further lock call](bug-exclusive-sqlite-reader-is-stale.md).
