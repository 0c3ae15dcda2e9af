# Damage cost a server shards that it had not touched

Found by an independent check of the manual's contradictions, by a model. One flipped bit on each of two of three servers, in rows of adjacent shards, stopped one
shard, although each row had two intact copies. The script of [the earlier bug](bug-damage-in-different-shards-stops-cluster.md) had been changed to leave out that case.
Damage to a journal, a manifest or `identity`, or any damage on a disk without room for a copy of the store, cost a server every shard.

## Cause

- A data block held rows of several shards, and the copy's backward scan read into the previous shard.
- The copy was the only remedy. It needed room, the manifest, and every table's metadata.
- The journal's recovery required every record of a segment, although all but the last seconds are trimmed. Any failure then moved the store away too.

## Fix

[Storage](../docs/design/storage.md#repair) has the rules. A server now repairs its store in place, and copies it only if that fails.

- A page's checksum identifies a single flipped bit, so that costs nothing, in any part of a table.
- The blocks in any other corrupt page become zeros with a valid checksum. RocksDB 7.8.3 reads those as an empty data block (`Block::NewDataIterator` in
  `table/block_based/block.cc`, for 0 restarts) or as a filter that matches every key (`GetBuiltinFilterBitsReader` in `filter_policy.cc`, for 0 probes).
  The index tells which shards had rows there, and those are erased.
- A block ends with its shard, and a table lists its shards in a property. Without the list, the first block of a table could belong to any earlier shard.
- The manifest is written twice. `identity` is restored from those of the journal and the store.
- The journal is read from its end, back to its trim sequence number. A damaged journal no longer takes the store with it.

## Tests

`damage_in_adjacent_shards_stops_shard`, `damage_on_two_servers_stops_cluster`, `StoreRepairTest.*`, `FileJournalTest.IgnoresCorruptionOfTrimmedRecords`,
and `DataDirectoryTest.RestoresACorruptFileThatHasACopy` and `KeepsTheStoreOfADamagedJournal`.

Some tests used damage that now costs nothing as their way to a rebuild. `damage_in_different_shards_stops_cluster` inverts a byte instead of a bit.
`salvage_hangs_on_low_disk` and `damaged_files_block_rebuild` record damage that is in no page. `StorageFailureTest.AServerThatCannotOpenItsStoreRebuildsAllShardsFromItsPeers` and
`DataDirectoryTest.StartsEmptyIfTheManifestAndItsCopyAreCorrupt` corrupt both manifests instead of `CURRENT`.

## Cost

Each ingestion and each compaction syncs one more file. A table has one more block for each of its shards. Neither was measured. The stored format stays readable by 0.3.0.

## Other options, and what remains

- Trusting a block's own checksum inside a corrupt page would spare a neighbor, but a misdirected write leaves valid blocks of another table.
- A damaged voter could vouch for its last log position, so that one intact copy could win an election. That fails whenever the intact copy lacks an uncommitted entry.

More than one corrupt bit in a table's index, properties or positions still leads to the copy, which needs room and keeps nothing without the positions. So does damage that no
page shows, such as a read that failed once. Damage to the untrimmed records of a journal makes every shard of that server rebuild, because nothing tells whose entries the batch held.
