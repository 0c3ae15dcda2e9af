# Bug: An outage kills SQLite processes in WAL mode

Found by an independent test of SQLite under outages, by a model. The script is `outage_kills_sqlite_wal_process`, which failed in 2 of 4 runs before the fix and 0 of 4 after. The test is `outage_fails_index_page_fault`.

- **Symptom.** With a timeout of 0.5 s, processes died of `SIGBUS` while all servers were paused.
- **Cause.** Each lock call drops the pages of the index. The next page fault waited for the file's mutex, which a writeback or a publication holds during its call to the cluster, and timed out.
- **Fix.** While an index is held, its reads into the page cache wait for up to a day. A fatal signal still ends them.
- **Cost.** Such a read can outlast the mount's timeout, and so can a call that waits for its page.
- **With `mmap_size`.** A page fault of the database died likewise, which is the test's second case. A read that times out is now repeated with that long deadline, if the file has SQLite's lock and `/proc/TID/syscall` shows the caller outside a system call. So `read` keeps its timeout.
- **Remains.** That file is unreadable for a caller that the mount cannot trace.
