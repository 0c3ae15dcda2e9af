# Repeated snapshots for a follower that pauses its appends

**Symptom.** Simulator seeds 10249 and 68795 never completed a membership change. The new server installed a
snapshot of each shard about every 2 s, and was never caught up in all of them at once.

**Cause.** After a snapshot, the follower receives the entries that committed during the transfer. When they exceed
16 times `checkpoint_bytes`, it pauses its appends until its next checkpoint, and the leader moves it to the probing
phase. The checkpointer treated a probing follower as unreachable, so it applied `retained_log_bytes` instead of
`recovery_log_bytes` and dropped the entries that the follower still needed. With default sizes, this needs a backlog
of 256 MiB on the follower and over 128 MiB of entries still to send.

**Fix.** The larger limit applies while the follower responds, whatever its phase. The two seeds start 11 and 13
snapshots instead of 54 and 60, and pass. A responsive follower whose store is stuck now makes its leader retain up
to `recovery_log_bytes`.

**Wrong guess.** The snapshot throttle was the first suspect, but the transfers did finish. It is unchanged.
