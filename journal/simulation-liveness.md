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

# Snapshots that stay at the minimum rate

**Symptom.** `RandomFaultsTest` timed out for 8 of seeds 1 to 3000: 244, 651, 704, 1132, 1232, 1996, 2621 and 2824.

**Cause.** The snapshot throttle learned its baseline latency only while no transfer ran, starting from 2 ms. In
the four seeds that were traced, a leader began a transfer with a baseline of 2 to 4 ms on a disk whose commits take
about 30 ms. Every commit counted as slow, so the rate stayed at its minimum for as long as the load lasted. In seed
244, a snapshot took over 17 s and left the follower 1300 entries behind.

**Fix.** After 50 consecutive slow periods (5 s), their median latency becomes the baseline. These seeds pass.
The minimum latency was too low for seed 5277: with 11 ms as the baseline, commits of 13 to 40 ms kept halving the rate.
Seeding the baseline with the first sample would not suffice: the leader in seed 704 had no sample before its
transfer. The effect on client latency while real servers rejoin was not measured.

**Wrong guess.** The rate of 220 entries/s after the snapshot looked like the fault, but it follows from the
seed's `max_unacknowledged_bytes` of 500: six entries for each sync.
