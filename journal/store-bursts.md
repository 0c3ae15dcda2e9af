# The cost and the bursts of checkpoints and compactions

## Problem

At 50,000 files/s with 15 copies on one machine, checkpoints and compactions took 95 us of CPU for each file, on all
servers at once, and a 60 s run of `hot-directory` built up a backlog of seconds.

## Method

One server's checkpoints from such a run were written to a file by a temporary patch, and replayed into a store: 1.36
million files, with 13 changes each, of which 2.1 survive. The CPU time of equal replays differed by up to 2x while
other programs ran, so only runs on an idle machine or side by side are compared.

**Debian's static `librocksdb.a` is built with assertions and sync points.** They show in every profile. The
executables must not need a shared library, so this was left; a release build of RocksDB was not tried.

## Result

Sixteen servers at 50,000 files/s, for each file and summed over the servers. One run each; other parts of the server
changed between them.

| | The earlier roofline, 20 s | Before, 30 s | After, 60 s |
|---|---|---|---|
| Checkpoint CPU, us | 73 | 47 | 30 |
| Compaction CPU, us | 22 | 37 | 25 |
| Checkpoint bytes | 1,410 | 940 | 870 |
| Compaction bytes | 730 | 1,000 | 940 |
| Prewritten journal bytes | 890 | 210 | 350 |

The aim was half of the CPU; the gain is 35 to 42%. What remains of a checkpoint is flat: about 0.9 us for each file and
copy in LZ4 decompression, parsing, merging and sorting, none over a sixth of that, and 1.1 us in RocksDB's table builder,
LZ4 and the page cache. A compaction costs 1.4 to 1.9 us each time that it rewrites a file's two keys.

Journal segments were already recycled. Prewriting happens only while a journal grows to its working size of four or
five segments, which a short run includes.

## CPU

| Change | Gain by itself |
|---|---|
| A direct-mapped table of 16,384 slots merges changes that are close in time, and the sort merges the rest. Keys are decoded and hashed in groups | Checkpoint of 16 MiB: 2.4-2.9 to 2.2-2.5 us, six runs each. A quarter of the old loop was store forwarding stalls, from hashing a key that had just been assembled, and 40% was cache misses |
| Checkpoints of 48 MiB | 2.2-2.5 to 2.05-2.35 us, and a third as many sorted runs. The old table would have lost: at 64 MiB it cost 2.1-3.0 us against 1.4-1.7 on a loaded machine |
| Size ratio of 1% instead of 20% | See below |
| Masking a fixed 16 bytes for the sort key instead of copying the key's length | None; not kept |

A model of RocksDB's universal picker gave the times that compaction rewrites each new byte, and the mean number of
sorted runs, after a preload of 2 million files. **These are projections.**

| Checkpoint, policy | 3 million files | 30 million (10 minutes) | 180 million | 3 billion |
|---|---|---|---|---|
| 16 MiB, ratio 20% (before) | 2.0, 6.1 | 3.5, 6.7 | 4.3, 7.4 | 7.1, 8.5 |
| 48 MiB, ratio 20% | 1.7, 6.0 | 2.1, 6.4 | 3.9, 6.9 | 6.0, 8.0 |
| 48 MiB, ratio 1% (chosen) | 1.7, 6.0 | 1.7, 7.0 | 2.7, 8.0 | 5.1, 9.1 |
| 48 MiB, merging only similar sizes | 1.0, 6.1 | 1.7, 7.1 | 2.6, 9.0 | 412, 13.3 |

Merging similar sizes looks best at first. Once the tiers hold more runs than the trigger, the picker merges the newest
runs with a large one again and again.

A leader keeps the decoded rows of uncheckpointed entries, about 7 times their size. Larger checkpoints would have tripled
that on a server that leads most of its shards, so 12 MiB of led entries also start one.

## Lookups of absent names

With seven sorted runs, an absent lookup takes 2.9 to 3.8 us in RocksDB and 0.23 us in one filter for the directory. RocksDB's
symbols fell from about 6% to 3.7% of the event loops' samples, and the filter took 0.3% (one profile each, with different
numbers of sorted runs). What is left are stats that miss the row cache.

[An earlier filter](row-cache.md) gained 1% and was reverted as a risk. This one is inside the store, which sees every
write: there are only checkpoints and installations.

## Bursts

Fifteen threads wrote and synced 12 KiB every 1.4 ms, while four others wrote tables at 30 MB/s each. The variants
alternated eight times; about 38,000 syncs each.

| Background writes | Sync p50, ms | p90 | p99 | p99.9 |
|---|---|---|---|---|
| None | 0.47 | 0.76 | 1.00 | 1.29 |
| As RocksDB's `bytes_per_sync` of 1 MiB: a slice late, and 2 MiB at the end | 0.57 | 1.15 | 2.21 | 2.93 |
| Slices of 512 KiB | 0.58 | 1.01 | 1.47 | 2.13 |
| Slices of 128 KiB (chosen) | 0.57 | 0.90 | 1.26 | 2.06 |
| The same with direct I/O | 0.59 | 0.90 | 1.26 | 1.75 |
| One prewrite of 32 MiB at full speed | 0.59 | 1.00 | 1.59 | 3.17 |
| The same over 0.4 s | 0.60 | 0.94 | 1.42 | 4.59 |

- A first probe with four journals showed no effect of the slice size; its phases did not alternate, and noise hid it.
- Direct I/O would keep new tables out of the page cache, where lookups on the event loop need them.
- Pacing one prewrite gains nothing measurable. It is kept because all servers grow their journals in the same seconds.
- Unlinking 64 MiB on a file system with `discard` stalled a sync for 14 and 7.5 ms, and truncating it in steps for 3.4 and
  4.3 ms.
- All replicas reached 12 sorted runs within one checkpoint period. Triggers of 9 to 13 spread them over five periods.
- A late checkpoint used to shift a server's phase, so overload aligned the servers. The next threshold now keeps the phase.
- Larger checkpoints left up to 48 MiB of a preload for the first seconds of the next load. A checkpoint now follows 2 s
  after a burst. A shorter delay would make all servers write at once during a failover.

The last three were not measured apart. With all changes, and with sessions balanced between servers meanwhile, the job p99
of each second of a 60 s run was between 19 and 51 ms.

## Leadership when stores are slow

A server with a stalled store gave all its shards to any peer that was not stalled at that moment. When all stores were
slow, the first to finish got every hot shard. Now most peers must have had a small backlog for 5 s, a peer gets one shard a
second, and the shards return only when the backlog has halved. `store_stall_test.cc` covers stores that recover one after
another, a healthy minority, and one stalled store.
