# Bug: Space is never freed, or cannot be used

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `moved_shards_never_freed`

After `add-server`, a server cannot free the copies that it gave away, and refuses growth although its data fits.

- Trigger: plain use, no fault. `add-server` at a low tolerance makes a server exchange most of its data. Its disk is not
  low before, and has room for the old and the new copies. The script skews the data into 2 of 6 shards to get that
  exchange with few servers; by calculation, a large cluster with even data and tolerance 1 gets a similar ratio.
- Observed (server 0, 2,080 MiB): `before the change: tables 701 MiB, available 1153 MiB`, and a create succeeds. It is
  again responsible for 700 MiB, but 40 s after the change: `a create returns ENOSPC; tables 1402 MiB, available 452 MiB`.
- Repeated: 3 of 3. Control (a disk of 2,600 MiB): PASS, 1 of 1.
- Cause (read in the code; the control fits it): erasing a shard only adds a range tombstone (stored_shards.cc,
  `erase_shard`). Only a compaction of the whole store frees it, which needs room for a THIRD copy: its output. When that
  attempt fails, src/server/storage/space_manager.cc:119 forgets the replaced shards, line 86 keeps automatic compaction
  off, and line 102 tries again only after further deletes. The script waited 40 s; by the code, waiting longer does not help.
- Found by an independent test of replication, disks and membership, by a model that wrote none of the code.

## `reserve_useless_on_ext4`

On ext4, the reserve of a server that is not root is useless once a root process has filled the disk.

- Trigger: default ext4, a server that is not root (packaging/fieldlockd.service has `User=fieldlock`), and a root process,
  such as a system log, that fills the disk once and then stops.
- Observed (1 server, 2 GiB): `unlink number 742 returned ETIMEDOUT`, when the prewritten journal segments ran out; then
  `error: cannot write .../server-0/pid: No space left on device`, and the server exits.
- Repeated: 3 of 3. Control (the same program is not root): PASS, 2 of 2.
- Cause (from the code and ext4's rule; the control fits it): src/server/storage/disk_reserve.cc:40 and 48 give the reserve
  back to the file system, and assume that the server can allocate it again. ext4 keeps 5% of its blocks for root. Root
  has used them, so the freed 24 to 128 MiB only refill that pool. This holds on any disk over about 2.5 GiB.
- Same mistake (not run): a user quota, which `statvfs` does not show, and a disk without free inodes.
- Found by an independent test of replication, disks and membership, by a model that wrote none of the code.
