# The retained log on disk

## Problem

The main job writes 242 bytes of log for each file, so 128 MiB held 11 s at 50,000 files/s, and each reboot cost a snapshot of every hot shard. A snapshot also started again whenever 1 GiB was committed during it
([bug-follower-repeats-snapshots.md](bug-follower-repeats-snapshots.md)). An independent test, by a model, saw 45 snapshots and no recovery in 121 s.

## Options

| Option | Verdict |
|---|---|
| Keep journal segments | No extra write. But all shards share them, with padding, rewritten and overwritten entries, so a reader needs an index of every entry, and a quiet shard reads everything. Recycling would stop, and each new segment costs a prewrite |
| Spill evicted entries to files (chosen) | One extra sequential write, only during an outage. The entries are committed and consecutive, and one position for each 512 KiB is the whole index |
| Make those files durable | They would survive a second restart during the outage. That needs recovery, and a defence against files from another time than the store. A snapshot is always a correct fallback, so this is not built |
| A separate protocol beside snapshots | It would repeat probing, flow control and truncation. The leader instead knows the positions of retained entries, and only their payloads arrive asynchronously |

The limit is a share of the spare space and not of the disk. All servers spill at once, so a share of the disk could make a quorum of them low, which refuses creates.

## Results

`DurabilityTest.FollowerCatchesUpAlthoughEachSnapshotOutlastsTheRecoveryLog` was skipped while it failed, and now passes. The cost of the extra write under a production load was not measured.
