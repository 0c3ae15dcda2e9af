# A stalled snapshot blocked all others, and pinned deleted rows

Found by an independent test of replication, disks and membership, by a model.

- `stalled_follower_blocks_snapshots`: a server with a hung disk took all transfer slots, so its replacement never caught up.
- `suspended_snapshot_pins_space`: after a server crashed during its catch-up, deleting every file freed no space on the others.

## Cause

A transfer was active while its follower answered heartbeats, whatever its progress. A suspended one kept its RocksDB snapshot for 30 minutes, also on a low disk.

## Fix

Transfers are timed from their last acknowledged chunk. After 3 s without one they take no slot from other followers, and on a low disk they are cancelled after 20 s, unless the follower has every
chunk and is installing. A full compaction is also repeated once a snapshot that held back its predecessor is released.

## Tests

Both scripts, `DurabilityTest.StalledSnapshotsLeaveRoomForAnotherFollower` and `SuspendedSnapshotIsCancelledWhenItsSendersDiskIsLow`.

## Cost

A leader can hold four transfers for each stalled follower. While its disk is low, a follower that is away for over 20 s starts those shards again.
