# Eager and lazy followers

## Problem

With 15 voters, sending each entry to every follower costs 28 frames, at about 10 us of CPU at each end,
and keeps all 16 journals syncing. Only 7 followers are needed for the commit.

## Options

All numbers are from the simulator of `tests/unit/replication`, not from real processes: 16 servers, 64
shards, 8 of them proposing whenever they are ready, syncs uniform in 0.3 to 1.5 ms, one-way delay 50 to
200 us. It charges no CPU time and its disks are independent, so it shows what an option costs in frames
and syncs, but not the latency that those cause on a shared machine. One run of 2 s each.

| Spare eager followers | Entries in flight | Entries/s | Frames/s | Syncs/s | Commit p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 7 (all eager) | 2 | 9,504 | 225,532 | 17,782 | 1.65 | 2.04 |
| 0 | 2 | 6,582 | 91,716 | 10,393 | 2.38 | 3.04 |
| 1 | 2 | 7,310 | 110,977 | 11,508 | 2.14 | 2.75 |
| **2** | **2** | 7,853 | 131,103 | 12,572 | 1.99 | 2.54 |
| 2 | 1 | 3,969 | 82,350 | 12,467 | 1.98 | 2.53 |
| 2 | 3 | 11,700 | 172,143 | 12,629 | 1.99 | 2.53 |
| 2 | 4 | 15,579 | 212,544 | 12,657 | 1.98 | 2.53 |

Latency is counted from the proposal. A change also waits for a free slot: up to the commit latency divided
by the entries in flight, if they are evenly spaced.

## Choice

Runs of real processes later changed this to one spare and three entries ([thread-placement.md](thread-placement.md)).

Two spares and two entries in flight: 42% fewer frames and 29% fewer syncs than sending to all, for 0.5 ms
at p99. Both are in `PipelineOptions`. If CPU is the limit, one entry in flight saves another 37% of the frames.

Every server starts with the same ranking of followers, so that the last servers sync only lazily. A
ranking by measured latency was not built: a lazy follower's latency says nothing about how it would do as
an eager one. Instead a late commit is hedged to the lazy followers, and the eager followers that missed it
move to the end. With 5 of the 9 eager followers crashed at once, no commit in the simulator took 10 ms.
