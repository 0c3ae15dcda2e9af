# Bug: After a truncation, a writeback replaces another mount's appends with zeros

Found by an independent test of the mount's fixes, by a model. The script is `writeback_zeroes_appends_after_truncation`.

- **Symptom.** Mount A truncated a file to its header, and appended and synced 20 records. Up to 18 became zeros. Mount B had a dirty mapping of the header, an appender, and a caller of `fstat`.
- **Cause.** The kernel zeroed the end of a page that the mapping had just read again, and `merge_writeback` took those zeros for stores. A trace of the mount's replies showed three ways:
  1. A setattr's reply raised the size, which zeroes the bytes in between (`fuse_do_setattr`, fs/fuse/dir.c, Linux 7.3.11). The mount had raised the size before, but a read had lowered it again meanwhile.
  2. That reply had the size from before the truncation.
  3. A getattr's reply lowered the size, and the page was read before the kernel zeroed its end.
- **Fix.** The mount repeats the raise until its lower bound of the kernel's size confirms it, and replies to its own setattr with the latest size. Until the kernel has applied a lower size, each read marks that page as padded.
- **Failed attempts.** The fix for the third way alone left 2 of 3 runs failing, and that for the second 8 of 8. Marking the page from the kernel's actual size at each read gained nothing.
- **Test.** The script, which needs up to 90 s. With all three fixes, the trace showed no false store in 8 runs of 35 s.
- **Remains** (by reading). The raise has an attempt limit, and a size can be lowered between a setattr's reply and its application. If the kernel discards a lower size, stores of zeros beyond it are omitted until the page is read again.
- **No deterministic test** (by reading). Each way needs a read of the page between the mount's choice of a size and the kernel's zeroing, after another mount's append. A signal cannot stop a thread there, and a test
  that holds the page's lock stops the mount's earlier invalidation instead. A shorter run of the script would rarely fail without the fix, and could meet what remains.
