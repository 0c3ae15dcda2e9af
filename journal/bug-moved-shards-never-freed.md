# Space was never freed, or could not be used

Found by an independent test of replication, disks and membership, by a model.

- `moved_shards_never_freed`, partly fixed: after `add-server`, a server kept the 700 MiB that it had given away, and refused growth.
- `reserve_useless_on_ext4`, open: after a root process filled an ext4 disk, the reserve of a server that is not root helped neither deletes nor a restart.

## Cause

Erasing a shard only added a range tombstone, and the compaction that frees it needed room for a third copy.

The released reserve only refills the blocks that ext4 keeps for root.

## Fix

After it erases a shard that it gives away, the server deletes the tables that lie within that shard, which needs no space. It skips that while an older snapshot is open, because RocksDB would
remove the rows from that snapshot too.

## Tests

Both scripts are expected failures. `moved_shards_never_freed` passed in its first runs after the fix, and then failed in a full CI run with all 1,402 MiB still there. That was not traced. The deletion is
attempted only once, so an open snapshot at that moment, or tables in level 0, would explain it.

## Cost

None.

## Other options, and what remains

Tables in level 0 and those that span shards still wait for a compaction.

The reserve would have to be used without being freed, by renaming its files into journal segments and tables. That was not tried.
