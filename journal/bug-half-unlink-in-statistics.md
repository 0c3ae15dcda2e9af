# Directory statistics showed half of an unlink

Found by an independent test of the recorded histories under faults, by a model. A directory has one file of 100 bytes, whose inode is on another shard. Beside its unlink, about
6% of the stats gave one file and no bytes (`half_unlink_in_statistics`). Renames into and out of a directory, and replacing renames, had the same fault.

Cause: the count is on the name's shard and the bytes are on the inode's. A gather read each shard at its own instant.

| Option | Why not |
|---|---|
| An order of the reads | A one-round commit applies first at the name, and a last agent first at the inode |
| Locks | They stop writers |
| Repeat until no transaction interferes | A busy directory starves |
| Open a gather on all shards, read, and close it | Three rounds for every gather, and state that a lost request leaks |
| Subtract the transactions that some shard lacks | The mtime cannot be subtracted |

Fix: each answer carries the time of the last cross-shard change. Only if that may be after the gather's start, a second round fetches the ids and changes, and the home adds what
some answers lack; see `docs/design/lock-manager.md`. That needs every read to include what any shard had applied at the start. So the coordinator's read now waits for unlinks that
a last agent may have applied, and a shard drops its snapshots of a directory when it applies a transaction that is not committed yet.

The first version repeated a gather at once. With all contributors on one loop, the clock then never passed the last unlogged change; simulator seed 345 found that loop.

Tests: the script, and the simulator's `AtomicStatisticsTest` with one round, two rounds, last agents and crashes. The history checker still bounds each counter alone.

Cost: a gather beside cross-shard changes of its directory takes a second round trip, and often a commit. The first one after 2 s without a read takes both rounds twice.
It can starve if one shard applies over 131,072 such changes to the directory during each attempt. There is one new message between servers.
