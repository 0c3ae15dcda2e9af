# Bug: A stress test of mappings dies of SIGBUS on an overloaded host

Found by the test `MountInodeStress.MappedStoresTruncationsLocksStatsAndChmodsAgreeWithAModel`, at a low priority and a load average above 100.

- **Symptom.** The test's process died of `SIGBUS` in 3 of 109 runs of builds that had commit 6689f3d7, and in 0 of 92 runs of one from before dcacace8. The load differed, so that does not show a regression, nor exclude one.
- **Cause** (from a diagnostic build, with 12 copies of the test on four cores; 1 of 96 died). After a truncation on another mount, a read holds its pages while it lowers the kernel's size. It waited for any write call that had
  started, and that call waited for one of those pages. `read_without_padding` ends this with `EIO` after 200 ms. The kernel repeats a page fault's read, and a `SIGBUS` follows if the repeats meet a started call too.
- **Fix.** The read takes the offset and length of each started call from `/proc`, and ignores a call that ends at or below the new size. The lower size zeroes none of that call's bytes, and the call does not raise it again.
- **Measured.** With 12 copies on four cores, a diagnostic build counted 36 such errors in 24 runs without the fix, and none in 120 runs with it.
- **Test.** `MountInode.AReadAfterATruncationWaitsForNoOverwrite`.
- **Cost.** Two reads of `/proc` for each started call that such a read meets.
- **Rejected.** A longer wait, because the wait is a deadlock.
- **Remains.** A call that appends or ends beyond the new size, uses AIO, `io_uring` or `splice`, or cannot be traced. Beside a call that extends the kernel's size, no reply can lower that:
  `fuse_perform_write` (fs/fuse/file.c, Linux 7.3.11) sets `FUSE_I_SIZE_UNSTABLE` before it locks a page, and `fuse_change_attributes_i` (fs/fuse/inode.c) then discards all attributes.
