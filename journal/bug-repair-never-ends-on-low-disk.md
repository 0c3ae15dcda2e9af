# A repaired server had no room to get its lost shards back

Found by an independent test of the repair in place, by a model; that fix caused it. A zeroed sector cost a server half of its 250 MiB, and it had 60 MiB available. It never became `up`.

## Cause

Erasing a shard frees nothing before a compaction, which did not fit either. The earlier remedy had discarded the whole store.

## Fix

The repair fails unless the disk has room for 9/8 of the lost shards plus 8 MiB. The server then discards its store, as before.

## Tests

`repair_never_ends_on_low_disk` and `LowDiskTest.ARepairFailsWithoutRoomToReplaceTheLostShards`.

## What remains

Two such servers of three stop the cluster. Untried: rewrite the tables one at a time with a compaction filter that drops the lost shards, which needs room for only one table.
