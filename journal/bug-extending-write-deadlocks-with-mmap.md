# Bug: A write that extends a file deadlocks with an mmap

A regression of [an earlier fix](bug-writeback-zeroes-extending-write.md). Found by an independent test of the mount's fixes, by a model. The script and test is `extending_write_deadlocks_with_mmap`.

- **Symptom.** The third `pwrite` never returned, and SIGKILL did not end its process.
- **Cause.** The mount read the caller's buffer, which needs its `mmap_lock`. Another thread held that in `fuse_file_mmap`, and waited for the page that the write had locked.
- **Fix.** A separate thread reads a writer's memory. If it is blocked after 10 ms for the buffer, or 200 ms for the arguments and submission queues, the caller counts as unreadable.
- **`writev`.** Its array of buffers is read in the same way. The script also passed with `pwritev` in place of `pwrite`.
- **Cost.** A thread for each such read. Beside a long holder of that lock, the limits of an unreadable caller apply.
