# Renames onto one name

## Problem

Each rename held the name through an ordered acquisition and a two-phase commit. The replaced inode is on a third shard, where
the previous rename may still be prepared, so the renames could not overlap.

## Options

| Option | Verdict |
|---|---|
| Pass the name's lock on before the commit | An abort would cascade along a chain of coordinators. Not built |
| Each source prepares, and the destination applies renames as local changes and removes replaced inodes later | A replaced inode would stay readable and granted after the acknowledgement. Not built |
| **The destination's shard runs all waiters as one plan** | Chosen. The existing engine supplies ordering, recalls and recovery |

A delegation journals nothing. What makes it safe is a fact, "this shard still awaits the mutation and has no result for it",
which the source validates under the name's lock, and a step that stores the result there.

A batch takes two rounds. Staging would answer one commit sooner, but the next batch must wait for the decision anyway, and a
writer's next create would just miss it. So closed-loop writers form two groups that alternate, and the rate is about the
number of writers for every four commits. Waiting briefly for the second group could nearly double that; it was not built.

## Each change by itself

Simulated time: 5 servers, 64 writers and 8 readers of the name, one run of 1 s. A create takes 3.2 to 4.0 ms.

| Variant | Replacements/s | Rename p50, ms | Stat p50 / p99, ms | Messages for each |
|---|---|---|---|---|
| Alone, two rounds | 119 | 521 | 2.7 / 20.9 | 174 |
| Alone, staged | 119 | 498 | 4.8 / 21.2 | 178 |
| Batches | 3,286 | 15.8 | 1.5 / 15.5 | 15.5 |
| And stats that precede the removal (a later build) | 4,066 | 12.4 | 4.7 / 7.3 | 12.9 |

With batches alone, a reader met the prepared removal of its inode, waited, reserved the name, and was granted the next inode.
49 of 153 attempts were then aborted for a recall. But a stat whose lookup found the inode is already ordered before
the removal of its only link, and may return the last value. It also needs no grant on a file whose name it was not granted.
Reservations fell from 416 a second to 1.

## A wrong guess

A batch was first dissolved when a recall took 75 ms, so that no rename would wait for another's holders. On a machine so
overloaded that a create took 119 ms, that gave 4 replacements a second. Renames alone were too far apart for the name to stay
ungranted, so every batch needed a recall and was dissolved again. The short timeout also bought nothing, because a batch starts all its
recalls at once. It is now half a lease.

Slow servers showed three more costs: the 250 ms for which a name counts as contended ended between two batches, the resulting tries
sent a batch into ordered acquisition, and readers were granted the name during a decision's commit. That time now grows with the latency, a batch
tries six times, and it keeps the name locked. With 40 ms for each step of a simulated server, the three together cut the attempts in 10 s from 84 to 35,
and raised the renames in 15 s from 144 to 193.

## Real processes

The writers and readers of `replace-storm` alone, on 16 servers, alternately for 6 s. Other work kept the load average near 90, and a create took 12 ms.

| | Replacements/s | Stat p99, ms |
|---|---|---|
| Two rounds, no batches | 53, 59 | 75, 66 |
| Batches | 1,254, 1,172 | 34, 41 |

Beside the main job that machine was overloaded: creates took 75 and 140 ms at the median and 340 and 500 at p99, and there were 42 and 15
replacements a second. A batch waits for its slowest shard, and repeats when a member's session moves. No run on a quiet machine is recorded here.
