# A crash during a repair made harmless damage unrepairable

Found by an independent test of the repair in place, by a model. A server with `failure_tolerance` 0 was killed while it synced a table whose Bloom filter it had cleared. Each later start failed with "cannot repair". With replicas, such a kill cost more shards, or all.

## Cause

The repair writes the table before its page checksums. After a crash in between, the first and last pages of a cleared block mismatch. They also hold rows or the index, which the next repair took for corrupt.

## Fix

Before the write, an empty file `REWRITING-TABLE-PAGE` durably marks each of those pages that has just matched its checksum. The next repair skips them, finds the same corrupt pages, and clears the same blocks. That also covers a write of which only a part became durable. The files are deleted once all tables are repaired. No existing file changes its format.

It costs a sync of the directory for each cleared table, and up to two inodes for each cleared block. Between the crash and the next repair, only the checksums of its blocks protect a marked page. A store that 0.4.0 left in this state has no markers, and stays unrepairable.

Rejected without a trial:

- Keeping each block whose own checksum is valid would accept a misdirected block, which the page checksums exist to find.
- Writing the checksums first would leave a table that is both corrupt and without valid checksums after a torn write.

## Tests

`crash_in_repair_destroys_table`, `StoreRepairTest.ACrashWhileAFilterIsClearedLosesNothing` and `StoreRepairTest.ACrashWhileRowsAreClearedLosesNoOtherShard`. All three failed before the fix.
