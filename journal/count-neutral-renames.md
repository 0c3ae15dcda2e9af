# Gathers beside renames from temporary names

## Problem

Since the fix of [statistics that counted half a transaction](bug-half-unlink-in-statistics.md) and its successors, every rename to another shard counted as a cross-shard change. In the main job 1,849 of 1,862 gathers then took
a second round, which can wait for a commit. A study by a model measured a directory stat of 9.9 / 16.5 ms (p50 / p99) at 50,000 files/s, against 2.9 / 7.6 before. On separate machines its p99 was 253 ms, and that of other stats 71.
Every shard also logged every create for those rounds.

## What may be skipped

A rename within a directory leaves the file counted on the shard that first counted it. Half of it changes no sum, so it matters only as the dependency of another change.

| Rule for a neutral change | Counterexample |
|---|---|
| Each shard decides for its own step: an uncounted erasure, or an uncounted insertion of an absent name | The source's shard cannot tell that the rename replaces a file. It is read after a new create of the source, and the destination's shard before the rename, so 3 files count where there never were more than 2 |
| The whole rename goes to an absent name | A link is counted on shard A, and renamed to B, which has its inode. The unlink is then local to B. A is read before the link and B after the unlink, so the sum is one too low |
| **That, and the destination's shard lacks the inode** | Chosen. Any later removal of the name involves the inode's shard, so it starts a second round, whose log has the rename |

Both counterexamples were found by reasoning, and `AtomicStatisticsTest` now runs them. The chosen rule is the one by which a coordinator already defers a decision, so it needs no new field in a step.

A shard's log of a directory used to last as long as gathers went on. It now ends 2 s after the last change that was not neutral.
