# Bug: an extending write fails while its process changes its mappings

State: open. Script: `busy_address_space_fails_extending_write`. Found by an independent test of the mount's fixes, by a model.

- **Symptom.** From Linux 6.16, a `pwrite` that adds a zero byte to a mapped last page fails with `EAGAIN`, while other threads of its process store into that page and allocate memory.
  Such writes are also 30 to 40 times slower than in 0.3.0 (three runs on a loaded host).
- **Cause.** The mount reads the caller's buffer, to repair what a writeback has zeroed. That needs the caller's `mmap_lock`, which can deadlock, so the read gives up after 10 ms of sleep. Ordinary contention also lasts that long.
- **Not undone.** The earlier faults, zeroed bytes and then a deadlock, were worse. A longer wait, not tried, would slow every write that meets the deadlock.
