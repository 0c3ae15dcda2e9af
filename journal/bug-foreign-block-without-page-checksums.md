# Bug: a foreign block in a table without page checksums

State: fixed. The project recorded it with [the verification of such tables](store-damage.md#tables-of-010). The tests `TableDamageTest.*ABlockWithOtherValues*` and
`DataDirectoryTest.RefusesAnOnlyCopyWithLostPageChecksums*` cover it.

A misdirected write puts a data block of another table, with the same size, keys and totals, into a table of 0.1.0 or one whose checksum file is damaged too. Its values are then served until a scrub finds them.

No check of that server's files can find it. The block's own checksum covers only its bytes (`read_block` in `table_format.cc`), and nothing else in a table depends on the contents of a value.
The result is thus the table that RocksDB would have written for those values. Distrusting every such table would discard all replicas at the upgrade from 0.1.0. Only a comparison of replicas helps.

- **Fix.** Lost page checksums are damage. A server with replicas fetches its shards again, and one without refuses to start and keeps its files. The file `ACCEPT-TABLES` waives the check for one open.
  A server creates it for a store of 0.1.0, which has neither an `identity` nor any checksums. An operator may prefer it to a restore.
- **A first fix left two gaps.** It recognized old tables by a missing property, which those of 0.2.0 and 0.3.0 lack too, and exempted a server without replicas, so that one fault would not stop all its shards.
- **Rejected.** A hash of all rows in the table's properties would let an intact table confirm itself. It costs every checkpoint and compaction a hash for each row, and helps no existing table.
- **Rejected.** Taking every invalid checksum file for a loss. One flipped bit in it would then cost a rebuild, and on two of three servers the cluster. The file has the checksums and their hash, and either part confirms the table by itself.
- **A trap.** A crash can leave the complete output of a compaction without its checksums. It is no part of the store, so the repair leaves such a table to the next open.
- **What remains.** A misdirected write that preceded the upgrade from 0.1.0 is found only by a scrub.
