# A shard did not serve after the upgrade from 0.1.0

Found by an independent test of the servers' recorded and suspected faults, by a model. 0.1.0 had 8.8 million stored results on one shard, and had logged them as the prepared handover of a split.
After the upgrade, that shard did not serve within 172 s, the longest wait.

## Cause

The recovery of a shard read its results in 2,150 pages of 4,096 rows. A stack sample showed the seek of each page in `LZ4_decompress_safe`. A seek decodes the next block of every table, even beyond the end of the range, and
the block of the prepared row, 48 MB when compressed, fits no cache.

## Fix

Each page has a quarter of the rows read so far, up to 262,144, which makes about 50 pages. The rows are merged with the log's changes as they are visited, so that a large page is not indexed in one step.

## Tests

`large_handover_blocks_upgrade`, by hand. From one saved copy of its state, on a loaded host, the cluster had 60 of 64 writable files after 60 s without the fix, and all 64 in two runs with it, in the timed one after 37 s.
`ShardStateTest.ThePagesOfARecoveryGrowWithTheRowCount` counts the scans.

## Cost

A recovery holds up to 262,144 rows at once, but no more than 4,096 or a quarter of those that it has restored.

## Other options, and what remains

One iterator for the whole recovery would decode the block once, but needs a cursor in the store's interface. Keeping an iterator only to pin the block in the cache would also pin obsolete tables.

The prepared transaction is still handled in one step, and the log of the timed run shows one stalled event loop. An entry of over 64 MiB remains untested.
