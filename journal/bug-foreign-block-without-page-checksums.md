# Bug: a foreign block in a table without page checksums

State: fixed for a server with replicas, for tables of 0.4.0 and later. The project recorded it with [the verification of such tables](store-damage.md#tables-of-010). The tests `TableDamageTest.*ABlockWithOtherValues*` cover it.

A misdirected write puts a data block of another table, with the same size, keys and totals, into a table of 0.1.0 or one whose checksum file is damaged too. Its values are then served until a scrub finds them.

No check of that server's files can find it. The block's own checksum covers only its bytes (`read_block` in `table_format.cc`), and nothing else in a table depends on the contents of a value.
The result is thus the table that RocksDB would have written for those values. Distrusting every such table would discard all replicas at the upgrade from 0.1.0. Only a comparison of replicas helps.

- **Fix.** A table with the property `fieldlock.shards` was written with page checksums, so their loss is damage, and the server fetches its shards again.
- **Rejected.** Taking every invalid checksum file for a loss. One flipped bit in it would then cost a rebuild, and on two of three servers the cluster. The file has the checksums and their hash, and either part confirms the table by itself.
- **A trap.** A crash can leave the complete output of a compaction without its checksums. It is no part of the store, so the repair leaves such a table to the next open.
- **What remains.** A table of 0.2.0 or 0.3.0 looks like one of 0.1.0. Without replicas, refusing the table would lose all shards for the sake of a second, independent fault.
