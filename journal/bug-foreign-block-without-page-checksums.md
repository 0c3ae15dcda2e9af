# Bug: a foreign block in a table without page checksums

State: open. The project recorded it with [the verification of such tables](store-damage.md#tables-of-010). `TableDamageTest.WithoutChecksumsABlockWithOtherValuesIsDamage` shows it, and is skipped while it fails.

A misdirected write puts a data block of another table, with the same size, keys and totals, into a table of 0.1.0 or one whose checksum file is damaged too. Its values are then served until a scrub finds them.

No check of that server's files can find it. The block's own checksum covers only its bytes (`read_block` in `table_format.cc`), and nothing else in a table depends on the contents of a value.
The result is thus the table that RocksDB would have written for those values. Distrusting every such table would discard all replicas at the upgrade from 0.1.0. Only a comparison of replicas helps.
