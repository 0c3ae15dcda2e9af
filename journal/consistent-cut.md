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
