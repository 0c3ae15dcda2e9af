# Bug: `flock` on a directory excludes only one mount

Open; FUSE permits no fix. Recorded with [the first mount](mount.md#locks). Script: `directory_flock_is_local`.

`fuse_dir_operations` (fs/fuse/dir.c, read in Debian's 6.1.197 and 7.3 sources) has no `flock` member, and `flock` (fs/locks.c, read in 6.1.197) then calls `locks_lock_file_wait`.
So the mount gets no request, and can neither share nor refuse the lock.
A second reading, of `fuse_dir_operations` at mainline commit b212829, agrees.
