# Bug: a slow sync cuts a large append short

State: open; caused by the fix of `fsynced_bytes_unreadable_after_power_loss`, which stays because that bug lost data. Script: `slow_sync_cuts_append`. Found by an independent test of the fixes, by a model that wrote none of the code.

- **Symptom.** With syncs of 0.6 s, appends of 17 MiB returned short counts, and a write was published after 1.4 s.
- **Cause (read).** `WriteLock::record_write` sets `last_use_time_` before `sync_growth`, so a sync of over a quarter lease makes the append look finished, and its next part yields the write lock. The background
  publication also syncs first.
- **Untried.** Set the time after the sync, and start the publication's sync earlier.
