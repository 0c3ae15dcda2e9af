# Bug: A stalled snapshot blocks all others, and pins deleted data

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `stalled_follower_blocks_snapshots`

A server whose disk hangs while it catches up takes all snapshot slots, so its replacement never catches up.

- Trigger: one fault. The disk of a server hangs while it catches up (here: an empty disk, then `fsfreeze`). The operator
  replaces that server.
- Observed: the new server 3 has a healthy disk and a few kilobytes to copy, but stays `catching_up`:
  `not ok: the replacement is incomplete after 40 s`; `after SIGKILL of server 2, it completes in 7.7 s`.
  Status only says "It needs each new server to be up". Meanwhile the cluster runs on 2 copies, and tolerates no failure.
- Repeated: 3 of 3. Control (the disk does not hang): PASS, 2 of 2.
- Cause (read in the code; the completion after the kill fits it): src/server/replication/snapshot_sender.cc:70 allows 4
  active transfers for each leader, shared by all followers. The stalled follower still answers heartbeats, which need no
  sync, so its transfers stay active. Line 41 cancels a transfer only for a full disk or a silent follower; nothing
  times out one that makes no progress. Its chunks are resent for ever, and no other follower gets a slot.
- Same mistake (not run): with f >= 2, any wiped or rebuilding server waits behind the stalled one. A slow disk or link
  delays the others by its whole catch-up.
- Found by an independent test of replication, disks and membership, by a model that wrote none of the code.

## `suspended_snapshot_pins_space`

After a server crashes during its catch-up, deletes free no space on the others, and ENOSPC persists.

- Trigger: the disks are low, and one server crashes while it catches up (f = 1, one fault). The user deletes all files.
- Observed: `1969 files; a create returns ENOSPC; tables in MiB: 123 123 31`, then
  `51 s after the last unlink: Totals(file_count=0, ...); tables in MiB: 123 123 31`;
  `not ok: after all files were deleted, a create returned ENOSPC`.
- Repeated: 3 of 3. Control (the same server is down, with no snapshot in progress): PASS, 2 of 2.
- Cause (read in the code; the control fits it): src/server/replication/snapshot_sender.cc:10 and 41 keep the reader of a
  suspended transfer for 30 minutes. Its RocksDB snapshot pins every row of every shard, so the leaders' compactions
  free nothing. The transfer is cancelled if the FOLLOWER's disk is full, but not if the leader's own disk is low. The
  other way out, 128 MiB of commits, is unlikely while growth is refused. The script waited 50 s, not the 30 minutes.
- Same mistake (not run): the transfer to a follower with a hung disk stays active, and pins the rows with no time limit
  (see stalled_follower_blocks_snapshots).
- Found by an independent test of replication, disks and membership, by a model that wrote none of the code.
