# What a gather waits for

## Problem

A gather waited twice on every contributor: for all prepared transactions that might change any directory's counts, and for the
commit of the counters that it then read.

## Transactions

A transaction matters only if it may have been acknowledged when the read arrived.

| Case | How the shard knows |
|---|---|
| It changes names of another directory | From its steps |
| This shard has not voted | Its prepared row has not committed |
| This shard is the live coordinator | It applies its steps before it answers |
| Another shard has not voted | It asks the coordinator, which answers under its read lease |

The question costs a round trip, and the decision usually arrives as soon. It is therefore asked only after 5 ms. It helps
when a third shard is without a leader.

The median of 480 ms that was reported beside contended renames did not appear in the simulator, with these rules in place: 3.2 ms
beside renames that each waited 521 ms. The rules were not measured by themselves.

## Commits

In the main job no prepared transaction changes a count, and statistics still took 87 ms at the median on separate machines, where
a create took 21. Each contributor's counters always have an uncommitted change, so a gather waited for the slowest of their commits.

| Option | Verdict |
|---|---|
| Keep the previous counters at each change | A look-up for each create. Not built |
| Reuse what an earlier gather read | Outdated by the next commit. Not built |
| **Copy the counters at each proposal, for directories that a gather has had to wait for** | Chosen. No work for each change |

The committed state is not always fresh enough: a transaction's steps are applied after its acknowledgement, in an entry that
commits later. Dropping the copies at each such step would drop them all the time in the main job. A rename within a directory
changes only the mtime, so it updates the copies instead. At first every other transaction dropped them.

In the simulator, beside 7,000 renames a second to absent names, all 1,515 reads of counters used a copy. Statistics took 3.1 ms
at the median and 3.7 at p99, and a create 4.1 and 6.0.

## Beside unlinks

In `hot-directory-steady`, each unlink of a file whose inode is apart from its name dropped the copies. A gather also waited for the home shard's transactions before it
asked the contributors, which then waited for theirs. aae7d4f makes two changes:

- A committed change of names or links adds its difference to the copies. They are still dropped if the bytes that it moves may come from an uncommitted size. That
  cannot be so for the removal of a last link, which has locked the size since its prepare.
- The home shard asks the known contributors at once, and afterwards any that it has found meanwhile.

Three alternating runs of `hot-directory-steady --rate 20000 --preload 20000 --duration 4`, on 16 servers beside other work. The two changes were not measured apart.

| Directory statistics, ms | p50 | p99 |
|---|---|---|
| 5aa5aa2 with aae7d4f reverted | 16.6; 16.4; 16.9 | 96.5; 31.1; 27.4 |
| 5aa5aa2 | 9.0; 8.5; 8.7 | 19.8; 14.9; 16.6 |

## The gather in detail

Every create changes its directory's statistics, so a simple lock on them would serialize the directory. A **scatter lock**
favors the writers instead: each shard counts its own part, and a reader pays for adding them up. A part keeps cumulative
counters and a version, changed in the same record as the entry or the size. A change has the time of its plan. If the part's mtime is
later already, it advances by 1 ns, so a directory's mtime goes back only through `set_times`. The exception is an mtime over 60 s ahead
of the server's clock, which the next change replaces.

- **Direct statistics** come from a gather that starts after the read arrived. It asks all contributing shards at once, is
  shared by all waiting reads, and writes nothing. Up to 8 slow gathers overlap. Fragments never stop for it. It waits for transactions
  that may be acknowledged and change a count, but not for a split: it also asks the shard that the split is about to add.
  A shard answers for up to 8 changing directories from its last committed entry, without waiting for the next commit. It does wait
  if an uncommitted entry applies a transaction, which may be acknowledged, unless it can add that change to the committed counters.
  It can for changes of names and for the removal of a file's last link.
- **A transaction counts on all its shards or on none,** although they are read at different instants. One that only some answers include was applied after the gather began,
  so each answer says when a transaction last changed the directory's counts. A rename to an absent name in the same directory changes none, unless it moves the name to its inode's shard. If that may be after the start, a second round waits until every shard has applied those transactions, and
  fetches their ids and their changes. The home adds each change that an answer lacks and whose transaction another includes, with the earlier changes of
  its inodes that the answer lacks, such as a truncation before an unlink. A shard logs a directory's changes, in memory, from
  the first such round until 2 s after the last read that followed such a change, or four times the slowest gather if that is longer. It keeps up to 131,072 of them. The gather starts again if a log is
  incomplete, or a leader or the set of contributors has changed.

- A gather waits only for a transaction that may change the directory's counts, and for which
  the shard had voted when the gather arrived. After 5 ms it asks the coordinator, and skips a transaction that is not committed yet.
  A change of a link may move bytes in any directory, so all gathers of a shard share the waits for those, in up to 4 overlapping rounds.
  A gather joins only a round that starts after it has arrived. A round has at most 512 questions in flight.

Transactions that prepare after a read has arrived are concurrent with it, so it ignores them. But changes of one file's links share their lock, and a later one may apply before
an acknowledged one. So a read of the `link` group that still finds one prepared after its wait queues for that lock, ahead of further changes.
