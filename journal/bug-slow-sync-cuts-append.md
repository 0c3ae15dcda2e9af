# Bug: a slow sync cuts a large append short

Caused by the fix of `fsynced_bytes_unreadable_after_power_loss`. Found by an independent test of the fixes, by a model. Script: `slow_sync_cuts_append`.

- **Symptom.** With syncs of 0.6 s, appends of 17 MiB returned short counts, and a write was published after 1.4 s.
- **Cause.** The time of the last write was taken before the mount's own sync, so a sync of over a quarter lease made the append look finished, and its next part
  yielded the write lock. The background publication started its sync only when it was due.
- **Fix.** A sync does not count as a pause of the writer, and is postponed, by up to 16 MiB, while a publication waits for the append. A file's first sync
  starts after 200 ms, and later ones earlier by the previous one's duration.
- **Test.** `own_sync_ends_append`. The first script asserts a real time, and is run by hand.
- **Cost.** One more sync for a file that grows for over 200 ms.
- **Rejected.** Publishing always after 200 ms would triple the commits and syncs of each open log.
- **Remains.** A sync of over 0.7 s delays the publication beyond 1 s. Publishing before it would let a power loss make fsynced bytes unreadable.
