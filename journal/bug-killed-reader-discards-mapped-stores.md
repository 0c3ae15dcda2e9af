# Bug: Killing a reader discards another process's mapped stores

Found by an independent test of the mount under load, by a model. The scripts and tests are `killed_reader_discards_mapped_stores` and `killed_sqlite_reader_corrupts_wal_commit`.

- **Symptom.** During a stall of the servers of 0.5 s, `tail -f` got `SIGTERM`. Another process's stores were lost, and its `msync` failed. With SQLite, a successful commit changed 431 of 3,000 rows.
- **Cause.** A close writes back the whole file. On Linux 7.3 those requests name the closing thread, whose signal is pending during its exit. That ended the writeback's first wait over 100 ms. Linux 6.1 showed no loss.
- **Fix.** A writeback has no caller, and a whole timeout of its own. So has the work after the reply to a release, which publishes the writes of all processes.
- **Cost.** A killed process that closes a file with dirty pages waits for their writeback, up to the timeout.
- **Other waits** (by reading). An interrupted publication is repeated, and so is a takeover's copy. An interrupted acquisition of a file lock still ends all locks of its owner, which several processes can share. They get `EIO`.

SQLite missed the loss for [a second reason](bug-failed-writeback-tears-wal-commit.md).
