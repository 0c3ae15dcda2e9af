# Bug: an extending write fails while its process changes its mappings

State: open, but rare. Script: `busy_address_space_fails_extending_write`. Found by an independent test of the mount's fixes, by a model.

- **Symptom.** From Linux 6.16, a `pwrite` that adds a zero byte to a mapped last page fails with `EAGAIN`, while other threads of its process store into that page and allocate memory.
  Such writes are also 30 to 40 times slower than in 0.3.0 (three runs on a loaded host).
- **Cause.** The mount reads the caller's buffer, to repair what a writeback has zeroed. That needs the caller's `mmap_lock`, which can deadlock, so the read gave up after 10 ms of sleep. Ordinary contention also lasts that long.
- **Partial fix.** A write that would fail reads the buffer again, and waits up to 2 s. One that meets the deadlock without a writeback still waits only 10 ms.
- **Measured.** Before, the script failed at write 2,497. After, at a load average of 200, one of six runs failed, in 287,000 writes in all.
- **Cost.** A write that still fails does so 2 s later.
- **Remains.** A true deadlock, which the stacks showed in one of three further runs, in 595,000 writes in all. The page is read, written back and dropped between the call's start and its copy, so the write keeps a new page locked.
  A repeated page fault waits for that page with the `mmap_lock`, and a `munmap` waits for that lock ahead of the mount. The bytes are intact then. But the mount sees the same if they were zeroed,
  and the page is locked by a read that the kernel has yet to send. So it refuses the write.
- **No deterministic test.** The wait is one of real time, so a test that holds the lock for less than 2 s could fail on a slow host.
