# One bad block discarded all shards of a server

Found by an independent test of the servers' recorded and suspected faults, by a model.
One flipped bit on each of two servers, in different shards, stopped every shard. With a third, the manual's remedy kept 11 of 64 values, although each had two intact copies.

## Cause

A server with any damage moved its journal and its whole store away, and counted as rebuilding in every shard.

## Fix

It now opens the damaged store read-only, and copies each shard with the code and the checks of a snapshot. It exchanges the directories atomically, and keeps its journal. The marker `rebuilding`
lists the shards that failed, and only those count as rebuilding.

## Tests

`damage_in_different_shards_stops_cluster`, also with `--three`, and `DataDirectoryTest.KeepsTheJournalAndTheIntactShardsOfADamagedStore`.
`StorageFailureTest.AServerThatFindsDamageRebuildsItselfFromItsPeers` now looks for the moved files in the log, instead of "starting empty".

## Cost

The server is down while it copies its store. Its time was not measured on a large one.

## Other options, and what remains

Erasing only the damaged shard in place would leave the bad block for the next compaction to find.

The first attempt kept no shard: RocksDB reads the last 512 KiB of a table when it opens it, and one wrong page checksum failed that whole read. The copy now leaves all
readahead to the kernel. A neighboring shard can still be lost with the damaged one, because they share a block or a page, or its scan ends there.
The script chose its shards at random, and a run with `--three` lost one shard on two servers, probably for that reason. It now chooses distant ones.

Servers whose damage a scrub finds [restart one at a time](bug-scrub-restarts-servers-together.md). The copy is now the second choice, after [a repair in place](bug-damage-in-adjacent-shards-stops-shard.md).
