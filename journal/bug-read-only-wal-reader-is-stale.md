# Bug: A read-only SQLite connection in WAL mode misses another mount's commits

Found by an independent test of the mount, by a model. The script and test is `read_only_wal_reader_is_stale`.

- **Symptom.** After commits of 1, 2 and 3 on another mount, each query returned 1.
- **Cause.** A connection that cannot write `-shm` takes no [dead man switch](bug-sqlite-wal-loses-commits.md), and only that lock refreshed the database and its log.
- **Fix.** Any range lock on an index refreshes them, if its owner lacks the switch.
- **Cost.** Such a connection loses its cached pages at each transaction.
