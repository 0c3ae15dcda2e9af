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
