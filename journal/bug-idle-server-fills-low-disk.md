# Bug: an idle server without room to compact gains tables

State: open. Script: `idle_server_fills_low_disk`. Found by an independent test of the servers' fixes, by a model that wrote none of the code.

- **Symptom.** With 60 MiB available, the count of tables grew steadily without any call.
- **Cause (a guess).** Each shard now journals its request epoch every 30 s. Each checkpoint writes a small table, and no compaction fits.
- **Untried.** Compact the small tables among themselves, or skip the epoch of a shard that has no results and no calls.
