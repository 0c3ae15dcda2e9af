# Bug: The kernel keeps its size after an ftruncate and another mount's truncation

Found on commit 45f2245 by an independent test of the mount, by a model. Scripts and tests: `seek_end_after_remote_truncation` and `user_mount_reads_zeros_after_open`. Caused by the fix of [the old size](bug-seek-end-under-lock-overwrites.md).

- **Symptom.** `SEEK_END` returned 1,000 for a file of 500 bytes, and the next write left a hole. On a user's mount, a new `open` read 2,288 zeros beyond the end.
- **Cause.** After the mount's own extension, its bound of the unpadded size stayed low. So it took the smaller size for growth and invalidated the pages, which made the kernel discard the reply that would have lowered its size.
- **Fix.** The reply to a setattr sets that bound. With `CAP_DAC_READ_SEARCH`, the mount also [lowers the size itself](bug-zeros-beside-remote-rewrite.md) before each reply.
- **Cost.** None of its own.
