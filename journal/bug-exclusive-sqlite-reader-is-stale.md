# Bug: SQLite with `locking_mode=EXCLUSIVE` reads outdated rows after a lost lock

State: open, and no fix exists in the mount. Suspected by reading. The script is `exclusive_sqlite_reader_is_stale`.

- **Symptom.** After a pause of its mount beyond the lock lease, a connection read value 0, although another mount had committed 1.
- **Cause.** In that mode SQLite keeps its lock and its own page cache. `sqlite3PagerSharedLock` (pager.c, 3.40.1) checks the file only in the state `PAGER_OPEN`, to which such a connection does not return.
  Under `strace`, the repeated query made no system call at all, so the mount has nothing to fail.
- **Rejected.** Dropping the kernel's pages at the loss would not reach SQLite's cache, and would turn more reads of a mapping into [`SIGBUS`](bug-lost-lock-kills-mapped-reader.md). Only killing the process would stop it.
