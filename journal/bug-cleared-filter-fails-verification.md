# A filter that a repair had cleared failed the verification of its table

Found by an independent test of the repair in place, by a model. After a zeroed sector of a Bloom filter was repaired, a flipped bit in that table's checksum file stopped a sole copy for good.

The verification of a table without checksums took a filter of zeros for one that lacks every key. It now accepts it, as RocksDB does. `cleared_filter_fails_verification` and
`StoreRepairTest.ACorruptFilterLosesNothing` show it.

A cleared data block still fails that verification, because the counts differ, and nothing would tell it from a misdirected one. Until a compaction has replaced such a table, damage to its checksum file thus costs its shards.
