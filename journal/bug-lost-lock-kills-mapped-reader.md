# Bug: A process that has lost its lock dies of SIGBUS

State: open. Seen by an independent test of the mount under load, by a model. The script is `lost_lock_kills_sqlite_reader`.

- **Symptom.** After a pause of its mount beyond the lock lease, SQLite with `mmap_size` dies at the first page that is not cached. Without `mmap_size`, the script passes.
- **Cause.** The mount fails a read under a lost lock, and `filemap_fault` (mm/filemap.c, Linux 7.3) returns `VM_FAULT_SIGBUS` for a failed read. By reading, a mapping of an index gets that signal too once the next first connection has truncated the file.
- **Rejected.** Serving the page would give the transaction rows of a later commit, without an error. The mount keeps no older version.
- **Also seen.** Under load in WAL mode, one process died of `SIGBUS` in 36 periods of write errors of the data directory. The cause was not examined.
