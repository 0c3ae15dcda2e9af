# Full disks

## Problem

One client that stored xattrs filled three disks of 1 GiB. Every server aborted, and no call returned `ENOSPC`.

## When to refuse

A delete frees nothing until a compaction has rewritten the oldest sorted run, and a universal compaction keeps its inputs
until it ends. So growth must stop while the available space still exceeds the store. Running compactions and obsolete tables count as
available; otherwise each large compaction would refuse creates.

| Option | Outcome |
|---|---|
| A fixed fraction of the disk | At 90%, deletes could never be compacted |
| Leveled or sliced compaction | Would use most of a disk, but changes the write amplification of the main job. Not built |
| Refuse if the leader is low | Followers with smaller disks fill up |
| Refuse if any voter is low | One server could stop the cluster, against P1 |
| **Refuse if no quorum is running and has room** | Chosen. A low minority continues until its writes wait, which Raft sees as a stalled disk |

The hot path reads one flag, which each heartbeat interval recomputes.

## When a write fails nevertheless

A failed `pwrite` can be repeated, so it waits. A failed sync cannot, and stays fatal. A compaction must not wait, because it would
hold the space that others need. It fails, and RocksDB deletes its output.

`SstFileManager::SetMaxAllowedSpaceUsage` was not used: it limits the store's size, which says nothing about other programs.
`DeleteFilesInRange` would free a replaced shard at once, but its documentation says that earlier snapshots may lose
data, and a backup reads one. Snapshots wait for a full compaction instead.

A reserve as large as the store would guarantee a compaction whatever other programs do, but double the visible size of every
data directory. It is 24 to 128 MiB.

## Measurements

Three servers, each on a tmpfs, and 8 client processes that store random xattrs of 64 KiB. One run each, on a loaded machine.

| Scenario | Result |
|---|---|
| 1 GiB, filled and then emptied wholly or by half, three times | `ENOSPC` at 4,486 to 4,942 files. No server was low 6.1, 6.6 and 8.1 s after the last unlink |
| 1 GiB with 2,800 files; another process takes all space during overwrites | Only `ENOSPC` errors. All unlinks succeeded, and no server was low 8.8 s later, with the other file still there |
| The same, but it takes the space again every 0.2 s for 4 s | A stat and a listing succeeded with 0 bytes available. Writes waited, and all succeeded afterwards |
| 2 GiB; a server with a store of 975 MiB and 784 MiB available catches up by 3 snapshots | `up` after 15 s; its store then shrank to 575 MiB, and a scrub found no problem |

The time after the last unlink is within one checkpoint interval of 10 s, for which the tombstones wait.

## Details of the behaviour

A server is **low** on space when further growth would leave no room to compact, which is before its disk is half
full. While each shard has F + 1 running servers that are not low, clients notice nothing. Otherwise `create`, `mkdir`, `symlink`, `link`,
`set_xattr`, a rename to a longer name that replaces nothing, and a restore fail with `ENOSPC`; reads, deletes, other renames and other changes continue. If the disks become
critical nevertheless, a rename must also replace a file or keep a part of its name, as from `NAME.tmp` to `NAME`. `status` and the metrics name the
servers. Delete files or enlarge the disks. Deleted files free their space after the next checkpoint (10 s at most) and a compaction of the store.

If another program uses up the disk's bytes or inodes, the server releases its reserve, so that deletes and a restart still succeed. If that program, or the blocks that ext4 keeps for root, absorb the released space, reserved files still hold about
3,000 commits and one restart. After those, writes wait until there is space, and so do reads that need a new grant. A server that was outgrown by the others needs a larger disk, or, after deletes, a start with an empty `data/`.
