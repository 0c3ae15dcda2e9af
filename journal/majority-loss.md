# Recovery after the loss of a majority

## Problem

A shard without a majority never serves again, and a backup needs one. The only way back was the latest backup, although the remaining disks usually hold everything up to the last
milliseconds. The manual also offered to delete the marker `data/rebuilding` and continue. With a content store that is unsafe, because object names repeat.

Each shard is its own Raft group, so each remaining copy lacks a different suffix. Any recovery must therefore handle rows that disagree across shards.

## Options

| Option | Result |
|---|---|
| Force an election among the remaining servers, as etcd's `--force-new-cluster` does | Tried in a prototype ([clean-restart.md](clean-restart.md)). It reused inode numbers and object names, and left names without inodes. It also changes the only remaining copies |
| Roll every shard back to a common instant | Not possible: a checkpoint has applied entries that cannot be undone, and no index of the logs corresponds to one instant |
| Walk the rows and create the tree again through the client calls | It needs no knowledge of the rows' invariants, but copies every byte of every file, and changes all inode numbers |
| **Read the disks offline, repair the rows, and write an ordinary backup** | Chosen. `restore` already gives a new epoch and a gap in the inode numbers, and `store adopt` the old objects. The stores are opened read-only, so the command can be repeated when another disk turns up |

## The repair

- The newest copy is the one with the greatest last log position, as in an election. Its uncommitted entries are applied too, because a follower does not know which of them were acknowledged.
- Prepared transactions are decided by the code that a backup uses, so with current copies nothing needs a repair.
- Extents, objects and xattrs refer only to their own shard, and are copied unchanged. Names, links, layouts and all counters are rebuilt.
- When the copies disagree, no inode is dropped. A rename within a directory whose two halves are on different shards leaves two names with one link id, and nothing tells which is newer, so both become hard links.
- An inode does not store its name, so the names are sorted by inode in a temporary RocksDB database. Only the directories are in memory.

## Measurements

The tests combine a copy of one server from 300 random changes earlier with two current ones, at `failure_tolerance` 0. Three runs needed 6 to 10 dropped names, 17 to 24 changed links, 10 to 12 orphans
and 2 or 3 recreated directories. A scrub of the restored cluster was clean, also after 100 further changes, and its totals were zero after everything was removed.

One million files took 22 s on one thread and 296 MiB, in a build with `-O1` on a machine with a load of 56. That projects to 18 hours for 3 billion files. Shards could be
scanned in parallel; that was not built.

## The repairs and the resources

| Repair | Meaning |
|---|---|
| `dropped_name` | The name's inode is absent, or its directory was also found under another name |
| `changed_link_count` | The file has other names than it recorded. Both names of a partly lost rename remain, as hard links |
| `orphan` | The inode had no name. It is in `/lost+found.ID`, which only root can open |
| `recreated_directory` | Only its names remained. It belongs to root, with mode 0700 |

A file whose removal was lost may have lost its bytes already; `scrub --objects` lists those. The command needs a copy of the root's shard, temporary space of about
one copy of the tree beside its output, and memory for each directory, but not for each file.
