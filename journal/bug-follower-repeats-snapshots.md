# A follower never catches up if the recovery log overflows during each snapshot

State: fixed by [the retained log on disk](retained-log.md). `DurabilityTest.FollowerCatchesUpAlthoughEachSnapshotOutlastsTheRecoveryLog` reproduced it with a small `recovery_log_bytes`.
The follower caught up only once the load fell.

Cause: a snapshot is useless once the leader's log no longer continues it, and that log is in memory, up to 1 GiB.

Tried and not kept: while a responsive follower needs a snapshot and the log holds over half of `recovery_log_bytes`, the leader proposes once in 500 ms, as it does for a lagging learner.
The test then passes, and the follower is confirmed after 2.2 s. But the shard commits 26 entries in that time instead of 2,200, and each write waits up to 500 ms until the transfer ends. One slow disk would do that to a
healthy majority for as long as its snapshot takes, which is worse than one missing copy.

Untried: send only the rows that changed since the previous snapshot. That needs a new message.

Seed 86529 of the simulator on f57804e shows a related case without snapshots: a restarted server whose store was saturated stayed unconfirmed in two of its twelve shards for 30 s of steady writes. Its cause was not traced further.
