# Bug: A process that has lost its lock dies of SIGBUS

State: open. Seen by an independent test of the mount under load, by a model. The script is `lost_lock_kills_sqlite_reader`.

- **Symptom.** After a pause of its mount beyond the lock lease, SQLite with `mmap_size` dies at the first page that is not cached. Without `mmap_size`, the script passes.
- **Cause.** The mount fails a read under a lost lock, and `filemap_fault` (mm/filemap.c, Linux 7.3) returns `VM_FAULT_SIGBUS` for a failed read. By reading, a mapping of an index gets that signal too once the next first connection has truncated the file.
- **Rejected.** Serving the page would give the transaction rows of a later commit, without an error. The mount keeps no older version.
- **No fix was found.** A fault can only get a page, get that signal, or wait forever. SQLite would use `read` if its `mmap` failed (`unixRemapfile` in os_unix.c, 3.40.1), but FUSE sends no request for an `mmap`.
  `fuse_file_mmap` (fs/fuse/file.c, Linux 7.3) refuses one only for an inode with a passthrough file, or for direct I/O on a connection without `FUSE_DIRECT_IO_ALLOW_MMAP`. The mount needs that flag to map files with `O_APPEND`. Neither was built.
- **Also seen.** Under load in WAL mode, one process died of `SIGBUS` in 36 periods of write errors of the data directory. The cause was not examined.
