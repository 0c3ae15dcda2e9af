# One cut for scrub, backup and restore

## Problem

A backup needs all shards at one instant, although transactions span shards. A scrub needs the same: under
`rename-storm`, a name and its inode that are read at different times disagree. Neither may stop writers for long, or
need memory in proportion to the files.

## The cut

Only the last option was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Stop admitting mutations, and wait until transactions and reports drain | A transaction can wait a whole lease for a paused client, and everybody would wait with it |
| Stop only decisions, and wait until the decided ones are applied | At least two commits of pause, and a hook in the transaction engine |
| An epoch in every frame between servers (Lai-Yang) | No pause, but state that must survive elections, on the request path |
| Read the end of every log twice | Chosen |

If no log changed between two rounds, the positions are those of one instant, and the cut is what a power loss would
leave. Recovery already handles that state, so the cut needs no new argument about splits, merges or reports. The pause
only makes the rounds agree. It can therefore end on a timer, and a dead client or an election costs a repeat. The request
path gains one test of an empty map per loop iteration.

Prepared transactions are resolved by the authority's own `StepApplier`, on a private `ShardState` in a background
thread. The store is pinned before the positions are chosen, and the log entries in between are overlaid, so no
checkpoint has to land on the cut.

| Pause, 8 servers on a machine with a load average of 50 to 120 | Median | Longest |
|---|---|---|
| `rename-storm`, 20 backups, compilers held back | 1.1 ms | 3.0 ms |
| `hot-directory` at 10,000 jobs/s, likewise | 0.9 ms | 1.9 ms |
| `rename-storm`, 10 scrubs and 10 backups, beside compilers and other clusters | 1.4 ms | 100 ms, the limit |
| `hot-directory`, 9 and 9, likewise | 4.9 ms | 18 ms |

The 24 scrubs of the last two runs and of `create-no-layout` met 994 decided transactions and reported nothing. In 600
simulator seeds with all faults, 5,359 scrubs (1,048 with a decided transaction) reported nothing, and 1,320 backups
restored exactly; 87 commands ended with an error.

## Scrub without a join

Names and inodes are on different shards and in different orders. A lookup for each name means random reads, and an
external sort needs scratch space. Every check is instead an equation between sums, hashed into 16,384 buckets. The
command used 14 MiB at 10 million files and at 100 million.

Recursive totals trail under load, so a recount from the root would raise false alarms. Each step of the reporting chain
is checked instead, except the copies of parts that are marked unreported. If all steps hold, the totals are exact by
induction. They also cannot hold around a cycle, so only unreported directories need a walk to the root.

## Restore

Batches go straight into the Raft logs. A serving authority would cache every row, and clients could cache a partial
tree, so a marker row keeps each shard from serving until a new term.

Names are always rehashed, so any new cluster works. The source's seed only keeps names beside their inodes; it did not
speed up the load (22 s with it, 20 s without, at 10 million files). At 100 million files the command's one thread used
144 s of CPU in 257 s. One server with the source's seed took 262 s, at a load average of up to 83. Translating blocks on
several threads was not tried.

## Wrong guesses

- Inode numbers seemed free to change in their top 12 bits, with the mount naming contents by the unique remainder. But
  the mount's sweeper needs the whole number to ask whether an inode exists. Any number of servers can hold the source's
  shard count, so renumbering became an explicit option.
- Random faults seemed enough to test the cut. Skipping the resolution of transactions fails at the first seed. Skipping
  the comparison of the two rounds passed 400 seeds, because the pause hides it. A scenario now delays one server's
  second report beyond the pause.
- Requests seemed ordered. After a reconnect, the seal of an earlier attempt can arrive late, so a server now refuses a
  second seal at other positions.
- Filling 100 million files through creates would have taken 22 minutes at the 75,000 per second of the busy machine.
  The large measurement restores a synthetic backup instead.

## Details of scrub, backup and restore

| Problem | Meaning |
|---|---|
| `wrong_direct_totals` | A directory's counters differ from its names and the sizes of its files |
| `wrong_recursive_totals` | A total that a subdirectory or a shard has reported differs from its copy, or from the sum of the copies |
| `wrong_owner_usage`, `wrong_quota_usage`, `wrong_quota_tags` | The usage of an owner or a quota differs from its inodes or directories. A restore counts the owners anew, and removing and setting a quota counts that |
| `wrong_link_count`, `wrong_link` | An inode's link count, or its record of a link, differs from the names |
| `dangling_name`, `orphan_inode` | A name without an inode; an inode without a name |
| `detached_cycle` | A directory is its own ancestor |
| `wrong_layout`, `incomplete_directory` | A directory's fragments or rows disagree, or one is missing |
| `wrong_xattr_count`, `wrong_report_index`, `malformed_row` | Other stored copies disagree, or a row cannot be decoded |
| `wrong_live_bytes`, `wrong_work_index` | An object's row disagrees with the extents that name it, or with the index of objects to delete |
| `missing_object`, `damaged_object` | With `--objects`: an object that a file or a backup needs is absent, or has a wrong size or checksum |
| `diverged_replica` | A replica differs from the majority of its shard's replicas. The first different row is named |

Each problem has the inode, and the path where one is known. Totals that are still on their way to a parent are no
problem: they are checked at the last step that they have reached. The tree is checked on each shard's leader, so a
diverged leader also causes problems of the other kinds.

With `--objects`, the servers also read every needed object of the content store, one at a time for each shard.
With `--data-directory DIR`, scrub also checks the bases of a migrated cluster.

Scrub repairs nothing. To repair a diverged replica, stop its server, remove its `data` directory and start it; it then
copies its shards from their leaders. If the server led that shard, later changes may derive from the wrong row, so
scrub again. Any other problem on agreeing replicas is a bug, and a backup preserves it.

A scrub lists up to 1,000 problems and says if there are more. It may list fewer in a large tree, down to about 40
for 100 million files and 1 for 3 billion.

A backup verifies that it is complete. It fails if the rows that it copied differ from those of another replica; a scrub then names the
replica to repair. Where a shard has only one running replica, it compares the copied names with their directories' counts.

FILE must not exist, and only its owner can read it. It gets its name when it is complete and synced; a killed command
leaves `FILE.NUMBER.partial`. If a server fails, the backup continues from another replica.
`fieldlock restore --check-only FILE` checks every byte without a cluster, and prints the source's settings.

Until a scrub or backup ends, or for 30 s after its command dies, the servers keep the rows that are overwritten
meanwhile. A server accepts 8 scrubs, backups, finds and purges at once, and scans on 4 background threads.

### Restore

`fieldlock restore FILE` checks the whole file, refuses a cluster that holds anything but an empty root or has been
mounted, and loads the tree. The cluster may have any number of servers.

| Create the cluster with | Otherwise |
|---|---|
| `--shards` at least as large as the source's | An inode number contains its shard, so the restore is refused. `--renumber-inodes` moves the inodes of shard N to shard N modulo the shard count; a mount then no longer finds their contents |
| The source's `--store`, if it has one | The restore is refused. With a store, so are fewer shards, and a cluster that has ever had a file or a backup |
| `--name-hash-seed` of the source | In a directory with several fragments, most names are then on another shard than their inodes, so a lookup or an unlink needs a second shard |

Restored inodes stay on their shards, so additional shards fill only with new directories and splits. The new cluster
has its own certificates. Mount it after the restore. A backup of release 0.4.1 or earlier needs further steps.

While it runs, calls wait or fail with `retry`, so no client sees a partial tree. After an interruption the cluster stays
in that state, across restarts too, until the same command is repeated; that loads all rows again. To give up, delete
the cluster. The command keeps 24 blocks in memory, one more for each source shard, and about 30 bytes for each fragment of
a directory that has several.

### Time and space

Time is linear in the file count. With release 0.1.0, on three servers that shared one loaded 32-core machine, 100 million synthetic
files took 22 to 27 s to scrub, 12 s and 3.1 GB to back up, and about 2 minutes to restore. The command needed 78 MiB. These commands
measure that, and the pause of writes:

```sh
cmake --build build/release --target all maintenance_tree
experiments/maintenance/measure build/release/bin /tmp/100m 100000000 7400 synthetic  # 32 GB of disk
experiments/maintenance/measure-pause build/release/bin /tmp/pause 7400 workloads/rename-storm.toml
```

### How it works

### The cut

A **cut** is the state that a power loss of all servers at one instant would leave.

1. Every server pins its store, and retains the log entries that follow.
2. Every leader stops proposing and reports the end of its log. When all have answered, each resumes and reports again,
   under its read lease. If no log has changed, all ended at those positions at one instant. Otherwise the command
   starts again.
3. Every replica waits until it has committed its position. Its store and its entries up to there are its **image**.
4. A transaction that a shard has prepared is applied to the image if the cut holds its decision, or its staged row and the rows of all
   its participants. Otherwise it is ignored.
   Splits and merges are transactions too.

Writes pause for one round trip between the command and the slowest server; most reads continue. A server
resumes by itself after `--max-pause-ms` (default 100, at most 1,000), even if the command has died. The cut is correct
with any limit, but a limit below the round trip makes it fail under load.

### Checks

Every redundancy is an equation between two sums, such as "the names of an inode" and "its link count". Each row adds
hashed terms to 16,384 buckets, which the command adds over all shards, so the check needs one sequential scan and no
lookup. Only if a bucket is not zero does a second scan list its keys. Replicas are compared by a digest of each
262,144 rows.
