# Bug: First writes of several mounts to a removed file erase each other, despite range locks

State: fixed where the data directory has `flock`. Found by an independent test of file contents, by a model. The script is `range_locked_writes_to_removed_file_are_lost`, which can miss the race.
The test is `mounts_resize_removed_file_at_once`.

- **Symptom.** Four mounts each lock and write a page of a removed sparse file. In one of several hundred files or more, synced pages were missing.
- **Cause.** A regression of `bug-locked-appends-to-removed-file-diverge.md`. Each mount that found no mark set the content file's length to the size, also after another had marked and extended the file.
- **Fix.** A mount reads the length before the mark. If it must change the length, it takes an `flock` on the content file and reads the mark again. The wait ends with the request, and precedes the last check of the caller's locks.
- **The same mistake elsewhere** (by reading; no test). `fallocate` set the length after it had read it; on a shared removed file it is now one system call.
  A new holder of the write lock, such as the reclaimer, cuts off truncated bytes; if the file has the mark, it now asks for the attributes again first.
- **Cost.** Up to four more `statx` for each change of a removed file. A mount that is paused with the `flock` makes others fail their changes of that file with `EAGAIN`. A failed `fallocate` of a shared removed file can extend it. Nothing was run on NFS.
- **Remains** (by reading). Without `flock` between hosts, the mount continues without it, and the race stays. The holder of the write lock takes no `flock`, because ordinary writes must not depend on a lock service:
  it still cuts off another mount's bytes if the removal and that mount's write both fall between its read of the mark and its `ftruncate`.
