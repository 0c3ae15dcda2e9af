# An occasional slow sync kept a replaced disk from catching up

**Found by** an independent test of the servers under faults, by a model. Script: `slow_sync_restarts_snapshot`.

**How it showed.** One shard's snapshot took 15 s, and its leader had a sync of 600 ms every 10 s. After 100 s the new disk still lacked the shard.

**Cause.** Each slow sync moved the leadership, which returned 3.5 s later. Each change of leader starts the snapshot again.

**Fix.** A shard that sends a snapshot moves only if its leader cannot continue, which includes a sync of over 3 s. Resuming a snapshot under another leader would need equal checkpoints on both.

**Test.** `DurabilityTest.OnlyAHungSyncMovesALeaderThatSendsASnapshot`.

**Cost.** During a snapshot, a shard stays with a leader whose syncs take up to 3 s, and does not return to its preferred server. Its followers still commit without that leader's disk.
