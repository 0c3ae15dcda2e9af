# A scrub restarted several servers at once

Found by an independent test of the servers' recorded and suspected faults, by a model, as a part of [the loss of all shards](bug-damage-in-different-shards-stops-cluster.md). With one bad block on each of two servers,
`scrub` made both restart within 50 ms, and no shard had a quorum until they had copied their stores. Servers without room for that copy would all have discarded their shards together.

## Cause

Any read that found damage restarted its server at once, and a scrub reads all replicas at the same time.

## Fix

A read for a scrub or a backup now only fails. The server records the damage, announces it in its status, and keeps serving. `DamageRestartPolicy` restarts it once each of its shards has a quorum of other
servers that can lead, not counting damaged ones with a lower id. A server can lead only when it is confirmed in all its shards, so the next waits for the end of the rebuild.

## Tests

`scrub_restarts_servers_together`, and `DamageRestartTest.*` in `replication_test`.

## Cost

A repair starts one lease later, and not at all while a needed peer is down. `ServerStatus` has one more byte.

## Other options, and what remains

Reading the replicas one after another would slow each scrub, and would still restart a server while another is down.

A compaction, a snapshot or a client's read that finds damage still restarts the server at once. RocksDB stops all writes after a failed compaction, and the other two have no way to fail.
