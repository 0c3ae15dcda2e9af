# An idle server without room to compact gained tables

Found by an independent test of the servers' fixes, by a model that wrote none of the code. With 60 MiB available, the count of tables grew steadily without any call.

## Cause

Each shard journals its request epoch every 30 s, so an idle server still writes checkpoints. Without room for a copy of the store, all automatic compactions were off.

## Fix

The server then merges its newest tables in level 0, once eight of them fit. A table joins only if it is at most 1 MiB larger than twice the newer ones, so a large one is not rewritten for each merge.
A compaction's table of up to 1 MiB may use the last 8 MiB of the disk. Otherwise the tables would grow again below that.

## Tests

`idle_server_fills_low_disk` and `LowDiskTest.SmallTablesAreMergedWithoutRoomToCompactTheStore`.

## Other options

Skipping the epoch of an idle shard would not help a server with a trickle of other changes.
