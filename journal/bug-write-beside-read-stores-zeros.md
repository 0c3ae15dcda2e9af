# Bug: A write beside a reader stores zeros

Found on commit 45f2245 by an independent test of the mount, by a model. Script and test: `write_beside_read_stores_zeros`. Caused by [sending writes through the page cache](bug-io-uring-ignores-position.md).

- **Symptom.** After a truncation on another mount, 2 to 5% of the fsynced writes at the new end had only zeros, if the writer's mount had a reader.
- **Cause.** `fuse_fill_write_pages` (fs/fuse/file.c, Linux 6.12.124) copies the bytes into the page and unlocks it before the request is sent. The reply to a reader's getattr
  lowered the size meanwhile, and `truncate_pagecache` zeroed the rest of that page.
- **Fix.** `WriteGate`: a write call starts at its request for `security.capability`, and the mount lowers the size only between calls. That request waits for the running changes.
  At the first two writes under each write lock, it also lowers the size itself.
- **Cost.** A `stat` that must change the size waits for a running write, or for 0.5 s if that call ends without a further request. A write without the lock first reads the size.
- **Failed attempts.** With the gate alone, the script's readers got `EIO`: a short read kept its page locked while it waited for the write, which waited for that page. Holding
  the gate until the write's reply had a like cycle, through its invalidation. Direct I/O for all writes would bring back the loss through `io_uring`, which needs no race.
- **Remains.** If the truncation is first seen between that request and the copy, a read still fails with `EIO`: 5 of 662 reads beside a local writer and truncations without a pause.
  Without `CAP_DAC_READ_SEARCH` the mount cannot see when the kernel has finished a lowering reply, and only drops the page before the write. A writeback in the same interval is
  [another bug](bug-writeback-zeroes-extending-write.md).

## A regression

An independent test of this fix, by a model, found that a finished write of 1 MiB kept the gate for 0.5 s, because its call might have continued. A read after one truncation elsewhere then failed with `EIO`, 10 of 10
times (`read_fails_after_finished_write`, which is the test). Now a call has also ended once its thread has exited, or has a kernel stack without a write. That does not help while the thread stays on a core, or if it is outside
the mount's PID namespace.

For those, a read that finds a call now starts a setattr of the mount's own. It takes the inode's lock, and so shows the end of the call. The same script now also runs a mount in its own PID namespace.
A spinning writer did not show the error.
