# Bug: Calls that should change nothing clear the setuid bit

Partly fixed. Found by [the enumerated differential test](differential-test.md#what-random-calls-left-out).

The kernel asks for the removal of that bit with a setattr without fields, before it sends a write or an allocation.

- **`empty_chown_clears_setuid`, fixed.** A `chown(-1, -1)` sends the same request, so a writer that was not the owner got success instead of `EPERM`. The mount now reads the caller's
  system call. The script failed before. A caller that cannot be traced keeps the old result.
- **`failed_fallocate_clears_setuid`, open.** `fuse_file_fallocate` (fs/fuse/file.c, read in Debian's 7.3 source) calls `file_modified` before its request. FUSE declares no lower maximum
  of a file's size, so `EFBIG` comes only from the data directory, later. The error removes a privilege and grants none. Untried: ignore that setattr during an `fallocate`, and clear the bit
  once the data directory has accepted the size.
