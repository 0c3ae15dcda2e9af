# The apply path of a follower

## Problem

With 16 servers, 15 apply every change. At 50,000 published files a second on one 32-core machine, each
microsecond that a follower spends on a file costs 0.75 cores, and each byte that it writes costs 0.75 MB/s.

## Method

The program was removed after commit f875e3d; check that commit out to run it.
`experiments/apply_path` plays one follower. A file is created under a temporary name, sized and renamed, in
three log entries that each cover 1 to 10 files. That is 12.5 changes and 626 bytes of keys and values for each
file, of which one name and one inode survive. The rest are the temporary name, earlier inode versions, request
results and a counter. 8 of 64 shards get over 80% of the files. The keys and values are synthetic.

    cmake --build --preset release --target apply_path
    build/release/bin/apply_path NEW_DIRECTORY ingest universal 2000000 50000

The last argument is the number of files in a checkpoint; 50,000 files are 16 MB of payloads. CPU time includes
compaction and excludes generating the entries. Bytes are those that the store writes, without the journal. The
machine (32 vCPUs, AMD EPYC) was shared and at times oversubscribed, so CPU times are on the high side. Totals
for 15 copies are projections from one.

## How to apply

2 million files, universal compaction, three runs. The first three modes flush at each checkpoint.

| Mode | CPU per file, us | Of that on the event loop | Bytes per file | Cores at 15 copies and 50,000 files/s |
|---|---|---|---|---|
| `plain`: one `WriteBatch` for each entry | 44.7, 38.1, 37.2 | Not separated | 311 | 28 to 34 |
| `overlay`: a hash map updated for each entry, then a sorted `WriteBatch` | 7.3, 8.0, 6.3 | 2.1, 2.2, 1.9 | 193 | 4.7 to 6.0 |
| `deferred`: keep the payloads, coalesce at the checkpoint, sorted `WriteBatch` | 6.6, 7.1, 6.1 | None | 193 | 4.6 to 5.3 |
| `ingest`: the same, into a table file that is ingested | 5.1, 5.4, 4.4 | None | 152 | 3.3 to 4.1 |

- Coalescing is nearly the whole gain: about 32 us a file. Plain puts alone would fill the machine.
- Deferring was expected to be much cheaper than the overlay, and saves only 0.6 us, because it does the same
  hashing later. Its real gain is that 2 us a file leave the event loop.
- Ingestion saves another 1.6 us by skipping the memtable. It also makes a checkpoint one atomic step and frees
  the memory of the write buffers. Its fewer bytes probably come from a different compaction schedule.

`ingest` is the design. RocksDB's write stalls do not apply to ingestion, so the store has its own limit on level 0.

## LZ4 on records

500,000 files, `ingest`, three alternating runs. For the first row, `min_compressed_byte_count` in
`change_batch.cc` was raised to 1 GiB.

| Encoding | Payload bytes per file | Follower CPU per file, us |
|---|---|---|
| Shared key prefixes only | 542 | 3.6, 3.6, 3.8 |
| Shared key prefixes and LZ4 | 317 | 4.5, 4.4, 3.8 |

Shared prefixes save only 13% of the 626 bytes, because a name's hash precedes the name. LZ4 saves another 42%.
It costs a follower up to 0.9 us a file, and the authority about 1 us. At 15 copies and 50,000 files a second,
under one core buys 170 MB/s of journal writes and nearly as much network traffic, so it is on. Entries with one
file compress far less than this mix, and those under 256 bytes are not tried.

## Compaction

15 million files (1.0 GiB stored, 72 bytes a file), `ingest`, one run of each.

| Style | CPU per file, us | Bytes per file | Lookup of an absent name, us |
|---|---|---|---|
| Leveled, dynamic level sizes | 12.5 | 519 | 1.7 |
| Universal | 8.1 | 312 | 2.7 |

Universal compaction saves 4.4 us on each of 15 servers and costs about 1 us a lookup on one, so it is the
choice. It needs free space as large as the store for a full compaction.

A lookup probes one filter for each sorted run, so it varies with the moment: it took 2.3 to 7.4 us across all
universal runs. In every run, all 200,000 lookups were answered without leaving the calling thread.

## What remains

- Compaction grows with the store: about 5 us a file at 2 million files and 8 us at 15 million. Nothing larger
  was measured. Inodes and finished directories never change again, yet are rewritten with every merge, because
  each table file spans all shards.
- Small checkpoints are expensive. With 500 files in each, 1 million files cost 16.7 us and 490 bytes a file (one
  run), against 4.4 us and 127 bytes for 500,000 files with 50,000 in each.

[store-bursts.md](store-bursts.md) continues this entry.

## A second pass, on real entries

Three servers ran the writers and readers of `hot-directory` at 8,000 files/s after a preload of 1 million, old and
new builds side by side on an oversubscribed machine, one pair of runs for each row. The figures are the CPU time of the
checkpoint threads for each file and copy.

| Change | Preload, us | Published file, us |
|---|---|---|
| Coalescer with 8-byte slots and a branchless sort; one filter block per checkpoint | 2.1 to 1.7 | 4.7 to 4.2 |
| No read of a new slot, and a table a quarter as large at first | 1.7 to 1.5 | 3.9 to 3.5 |
| Inode times as differences | 1.8 to 1.6 | 5.1 to 4.3, both overloaded |

- The synthetic entries hid the cost: with real ones, 53% of the thread was the hash table's cache misses.
- The first rewrite gained little. Half of its samples were on the load of a slot that had just been stored.
- Differences remove 32 bytes from a new inode but only 1% from the store, because LZ4 already found the repeats.

With `apply_path`, three runs of each, side by side:

| Change | Files | Before | After | Kept |
|---|---|---|---|---|
| Coalescer, first rewrite: checkpoint us | 1.3 million | 2.5, 2.5, 2.6 | 2.1, 2.1, 2.6 | Yes |
| One filter block per checkpoint: absent lookup, us | 1.3 million | 4.6, 4.7, 5.6 | 3.5, 3.6, 4.0 | Yes |
| Compact at 12 sorted runs and merge 6, not 8 and 4: total us | 4 million | 5.2, 5.6, 6.4 | 4.8, 4.9, 5.1 | Yes |
| The same: absent lookup, us | 4 million | 3.2, 4.6, 4.7 | 3.7, 4.8, 5.2 | |
| Blocks of 8 KiB: total us | 4 million | 5.2, 5.6, 6.4 | 5.0, 5.2, 6.1 | No: a cold read decompresses twice as much |
| No check of key order in compactions: total us | 4 million | 5.2, 5.6, 6.4 | 4.9, 5.0, 5.2 | No: it detects corruption |

The checkpoint thread also frees the payloads now. The stall of the event loop was not timed again.

### Why a larger preload is slower

With 1 million preloaded files, `try_get` was 26% of the event loops: 10% in filters, and the rest in indexes and data
blocks for stats that miss the row cache. Reading the page cache and decompressing were under 2%, and no lookup in the
profile moved to a read thread. So the cost is RocksDB's in-memory search, once for each sorted run, and a higher hit
rate of the row cache is worth more than any setting here. No profile with a smaller preload was taken for comparison.

## Eager apply on a running cluster

Commit `23b9ec5`, reverted by `bdaa315`, writes entries to the memtable as they commit: without a WAL, off the event loop, and
in one batch for all that committed meanwhile. A checkpoint only flushes the memtable, and a new leader has almost nothing to
replay. The build is that of `lock-granularity.md`, before the second pass above. The commands are in `trade-offs.md`.
Five servers, three runs in ascending order.

| Figure | Deferred | Eager |
|---|---|---|
| CPU of the store's threads per file, us | 23, 24, 25 | 299, 319, 322 |
| Event loop CPU per file, us | 348, 351, 360 | 364, 368, 376 |
| Bytes that the store writes per file | 420, 420, 442 | 681, 709, 716 |
| Longest create after SIGKILL, ms | 563, 574, 613 | 562, 682, 735 |
| Longest call after SIGKILL, ms | 1,528, 1,535, 1,540 | 1,532, 1,533, 1,542 |

Eager apply costs 64 us for each copy of a file, against 5, and gains nothing at failover. As a projection, 15 copies at 50,000
files/s would need up to 48 cores; larger batches would save some wake-ups.

The sustained rate of eager apply on 16 servers is not known. Single runs of 6 s seemed to show no loss: 25,000 files/s with a
job p99 of 57 ms, and 64,000 at saturation, with fewer bytes written than by deferring. But the store's threads had used under
5 cores and completed 0.9 checkpoints a second instead of 6.7. They had evidently fallen behind, and the runs ended before the
backlog reached the 128 MiB at which proposals stop.
