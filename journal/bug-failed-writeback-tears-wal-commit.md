# Bug: A failed writeback of SQLite's index tears a successful commit

Found by an independent test of the mount under load, by a model. The scripts are `outage_corrupts_sqlite_wal_commit` and `full_disk_corrupts_sqlite_wal_commit`. The second is the test, with `retained_pages_test.cc`.

- **Symptom.** After an outage beyond the timeout, a successful commit on one mount changed 1,976 of 3,000 rows. `ENOSPC` of the data directory tore a commit too.
- **Cause.** The pages of a failed writeback are clean, and the next lock call dropped them. Only an unlock or close of `-shm` reported that, and SQLite ignores both errors. Its checkpoint copied the frames that were still indexed, and deleted the log.
- **Fix.** While a process on the mount has the [dead man switch](bug-sqlite-wal-loses-commits.md), the mount retains those pages in memory, and serves reads from them. No other mount uses the index then, and the next first connection resets it.
- **Second fix.** Stores can also be lost after their writeback, as by a failed sync. The holders then get `EIO` from locks of the index, and from reads, writes, truncations and exclusive locks of the database and its log. The lock matters: under it, a close deletes a log that an outdated index shows as checkpointed. No connection can join them.
- **Cost.** Memory up to the size of the index. After a loss, the database is unavailable until its connections have closed.
- **Rejected.** The second fix alone makes an idle connection block the database after each long outage. Releasing the holders' locks would let a new connection reset the index beneath one that still stores into it.
- **Cached pages** (by reading; not reproduced). After a loss, a running read transaction could get wrong rows from cached pages of the database. A read of the index [now drops them](bug-lost-wal-transaction-shares-index.md).
