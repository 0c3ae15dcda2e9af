# Bug: After a truncation, a writeback replaces another mount's appends with zeros

State: open. Found by an independent test of the mount's fixes, by a model. The script is `writeback_zeroes_appends_after_truncation`.

- **Symptom.** Mount A truncated a file to its header, and appended and synced 20 records. Up to 18 became zeros. Mount B had a dirty mapping of the header, an appender, and a caller of `fstat`.
- **Cause** (inferred). The kernel zeroes the end of a cached page in place, and `merge_writeback` takes those zeros for stores, because the page's image has records there.
- **Failed attempts.** Marking the page as padded at each reply that lowers the size, and at reads until the kernel has applied it: 2 of 3 runs failed. Also marking it from the kernel's actual size at each read: 5 of 5 failed.
