# Bug: A server with a hung disk is `up` and ready

State: fixed. Found by an independent test of the servers' recorded and suspected faults, by a model. Script: `hung_disk_shows_up`.

- **Symptom.** After 30 s of writes with its file system frozen, a server was `up` and `/readyz` gave 200. Stopping another one gave `0 of 64 writes succeed`.
- **Cause.** `is_up` meant "confirmed once, and no stalled loop". Neither the age of the journal's sync nor the lag counted.
- **Fix.** A server is not up while a sync is over 3 s old, a checkpoint is stalled, or a replica [is behind](bug-upgrade-beside-cut-off-server.md). `/readyz` names the sync,
  and `cluster status` names the server. An idle server has no sync in flight, so a request for its status makes it journal its current vote again.
- **Tests.** The script, and `ParticipationTest.*` in `replication_test`.
- **Cost.** At most two syncs a second while the status is polled. Without polls, an idle server finds a hung disk only at the next [stored epoch](bug-resend-refused-after-idle-restart.md), within 30 s.
- **Rejected.** Delaying the answer until the probe is synced would turn a slow disk into a server that is `down`.
