# A follower never catches up if the recovery log overflows during each snapshot

State: open. The design recorded it as a limit. `DurabilityTest.FollowerCatchesUpAlthoughEachSnapshotOutlastsTheRecoveryLog` reproduces it with a small `recovery_log_bytes`, and is
skipped while it fails. The follower catches up once the load falls.

Cause: a snapshot is useless once the leader's log no longer continues it, and that log is in memory, up to 1 GiB.

Neither option was built:

- Slow the shard's writes after a lost transfer. One slow disk would then slow a healthy majority, which is worse than one missing copy.
- Keep the recovery log on disk, or send only the rows that changed since the previous snapshot. That needs a new stored structure.

Seed 86529 of the simulator on f57804e shows a related case without snapshots: a restarted server whose store was saturated stayed unconfirmed in two of its twelve shards for 30 s of steady writes. Its cause was not traced further.
