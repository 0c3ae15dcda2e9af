# Bug: Calls that should change nothing clear the setuid bit

Fixed for callers that the mount can trace. Found by [the enumerated differential test](differential-test.md#what-random-calls-left-out).

The kernel asks for the removal of that bit with a setattr without fields, before it sends a write or an allocation.

- **`empty_chown_clears_setuid`, fixed.** A `chown(-1, -1)` sends the same request, so a writer that was not the owner got success instead of `EPERM`. The mount now reads the caller's
  system call. The script failed before. A caller that cannot be traced keeps the old result.
- **`failed_fallocate_clears_setuid`, fixed.** `fuse_file_fallocate` (fs/fuse/file.c, read in Debian's 6.12, 7.2 and 7.3) calls `file_modified` before its request, and returns that function's error.
  `s_maxbytes` is always `MAX_LFS_FILESIZE` (fs/fuse/inode.c), so `EFBIG` came only from the mount, later. The mount now reads the caller's arguments during that setattr, and fails it with `EFBIG`
  if they exceed the cluster's limit or the data directory's, which an `lseek` shows. It makes the same check before it clears a bit itself. The script failed before.
  - **Remains.** For a caller that cannot be traced, the setattr does not show which call follows. The error removes a privilege and grants none.
  - **Not chosen.** Clearing the bit after the allocation: a mount that dies between the two would leave a changed file with setuid.
