# Space was never freed, or could not be used

Found by an independent test of replication, disks and membership, by a model.

- `moved_shards_never_freed`, fixed: after `add-server`, a server kept the 700 MiB that it had given away, and refused growth.
- `reserve_useless_on_ext4` has [its own file](bug-reserve-useless-on-ext4.md).

## Cause

Erasing a shard only added a range tombstone, and the compaction that frees it needed room for a third copy.

## Fix

The server deletes the tables that lie within a shard that it has given away, which needs no space.

The first fix tried that once, at the erasure, and the script then failed in a full CI run with all 1,402 MiB still there. That run was not traced. RocksDB skips the tables that a compaction is
reading, and the snapshots that a server receives in the same change start a compaction. The fix also gave up after 200 ms of an older snapshot. `RemovedShards` now repeats the deletion until no table is left, also after a restart.

Reading that fix showed a second fault. A compaction could move the tombstone into a table that was then deleted, while rows in other tables stayed. Each attempt now stops new compactions and adds a tombstone to level 0,
where nothing is deleted. It does so only while the shard's stored position is 0, under a lock that excludes other ingestions, because the server can get the shard back.

## Tests

`moved_shards_never_freed`, and `RemovedShardsTest.*` in `storage_test`, which hold a snapshot or a compaction open.

## Cost

Each attempt writes a small table and RocksDB's options file twice.

## Other options, and what remains

Tables in level 0 and those that span shards still wait for a compaction.
