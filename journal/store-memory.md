# What a server's memory consists of

## Problem

Servers with 112 million files each had 753 MiB resident, 7 bytes a file against a limit of 4, and a steady run rose from 344 to
511 MiB. [figures-0.1-storage.md](figures-0.1-storage.md) has the resulting figures.

## Method

Heap profiles of servers under `fieldlock-fill`, with `MALLOC_CONF=prof:true,lg_prof_interval:31` and `jeprof`. Clients
created 60,000 to 150,000 files/s on the shared machine, so `experiments/pad_store` added most rows:

    cmake --build --preset release --target pad_store
    build/release/bin/pad_store 6 40000000 DIR/server-*/data/store

## What grew

| Part | Grew with | Change |
|---|---|---|
| Row caches: 16 MiB for each shard, and their index | The shards that a server leads. One server with 32 shards was at 894 MiB after 4.5 million files, and still rising | `row_cache_mib` is divided among them. The same server stayed between 385 and 418 MiB up to 3.4 million files |
| Filter partitions of level 0, pinned for files under 96 MiB | The store after a catch-up, up to 3 bytes a file | Not pinned |
| A compaction's readahead: 1 MiB for each input in level 0; 32 MB in one profile | The store after a catch-up | 256 KiB. Still 33 MB in a later profile of a store twice as large |
| The filter of a compaction's output file, held until the file ends | The file size: 42 MB for 256 MiB of inodes (computed) | Files of 64 MiB |
| Log entries and a leader's rows before their checkpoint | The backlog of a slow store | `checkpoint_mib` |
| The block cache | Time: blocks of deleted tables stay until they are evicted, so it always fills | None; it has a limit |

The changes to the store were not separable from the noise of the backlog on a loaded machine. The rise in the steady run
is smaller than the block cache and the row caches, which both fill within minutes; that run was not repeated.

## What remains

With the smallest settings and 113 million files, the live heap was 132 MB at 377 MiB resident: 57 MB in compactions, 31 MB
in the filters and indexes of checkpoints, 40 MB in rows and calls.

- Most of the difference is freed memory, which jemalloc keeps for two minutes on huge pages. With `dirty_decay_ms:1000`
  the peak was 309 instead of 396 MiB. That was not adopted: a page fault stalls a thread for milliseconds in a virtual
  machine, and [tail latency](latency-tails.md) matters more than 90 MiB.
- `narenas:1` gained nothing.
- Each event loop reserves 64 MiB for receiving. It dominates a heap profile, but is not resident.
- The default budgets stay, because they suit the intended size. Small stores therefore exceed 4 bytes a file.

## The plateau

`scripts/measure-operations memory` creates 10 million files at a time on 3 servers with the default budgets, and lists them. On 5aa5aa2, beside other work, the highest peak
after each step was 805, 934, 934 and 1,007 MiB in one run. In another, at a load average of up to 126, it was 814; 1,212; 1,285; 1,285; 1,289; 1,421; 1,421.
The suspects were the store's filters and the allocator. Both were wrong: there was one leak elsewhere, and a backlog explains the size.

All runs below are single ones on 32 cores at a load average of 30 to 270. One server of each had `MALLOC_CONF=prof:true,lg_prof_interval:32,stats_interval:4294967296`.

### The leak: row indexes never shrank

The shards of a loop share one budget of rows, so a busy shard can index all of it. Its hash tables kept that size after another shard had taken the rows, and each step of the
script makes other shards busy. In the profiles of 5d4294d the indexes grew from 33 to 110 MiB while the rows stayed at 120 to 130. An index now shrinks, by one of its 128
partitions in each iteration, once its rows have halved.

One server that leads all 32 shards shows it best. It had one session loop, and each step preloaded 1.5 million files with `create-only`, changed to 4 fragments on one shard and 40 sessions of 100 workers.
Both builds ran at the same time. Pauses of the machine cut two late steps of each short.

| Peak MiB after step | 2 | 4 | 6 | 9 | 12 | 15 | 18 | 24 |
|---|---|---|---|---|---|---|---|---|
| 5d4294d | 759 | 870 | 974 | 1,091 | 1,168 | 1,324 | 1,423 | 1,502 |
| With this and the next section's changes | 732 | 785 | 792 | 830 | 830 | 830 | 830 | 830 |

With 3 servers of 2 session and 2 shard loops, 5d4294d peaked at 700, 828, 828, 850, 861, 892 and 935 MiB at 10 to 70 million files. The new build, in steps of 5 million of which pauses cut most
short, stayed at 850 from 15 to 45 million. It then reached 914 at about 52 million, in a step with 340,000 creates/s on a nearly idle machine that ended with a pause of 2 minutes and new
elections. The server with that peak had no heap profile, so this run alone does not prove a plateau. The script itself was not run again.

The first test of this passed without the fix. Its busy cache evicted its own rows at once, so no index ever grew.

### Parts that grew with the store

They are too small to show at 70 million files, so each has a unit test. The last column is a projection for 225 GB.

| Part | Measured | At 3 billion files | Now |
|---|---|---|---|
| Page checksums | 0.1% of the store | 220 MB | Read from their file, at the price of a descriptor for each table and a `pread` for each block |
| Pinned top-level indexes of the index and the filter | 0.08% to 0.12% of a full table | 225 MB, all of the default cache | Not pinned, so only those of led shards stay |
| A compaction's readahead for each file in level 0 | 52 MiB of heap for the test's compaction | 440 MB after a catch-up | 16 MiB in all, and at least 16 KiB for each file. Unchanged up to 63 files |
| Freed pages of 5 arenas, each of which could have held the block cache | 189 MiB in the loops' arena, after listings had moved the cache to others | | Loops and read threads share one arena, and background threads another. No gain was measured: at 40 million files, 850 MiB before and 860 after |

A lookup in a store of 48 million keys with lagging compactions took 27.2 to 29.7 µs of CPU time before, 26.5 to 31.4 with the first change and 26.3 to 32.0 with the second too (five runs, the three builds side by
side). For cached blocks it took 12.8 to 17.9, 15.8 to 20.2 and 13.2 to 18.1. The noise hides a cost below about 10%.

Thread caches hold 90 to 130 MiB. They are bounded and were left alone.

### The size: a backlog

This run preceded the fix of the row indexes. With the checkpoint threads of 3 servers stopped for 50 s by `ptrace`, 4.4 million creates filled the backlog, and each server stayed at about 700 MiB. When the threads continued, shards moved, their
new leaders decoded the backlog, and one reached 1,178 MiB. A full block cache would add 256, which is about the 1,421 above. That is bounded by `checkpoint_mib`, and the sizing page now says so.

### Large values had no bound

Trying other inputs found three ways around `checkpoint_mib`.

| Input | Cause | Peak before | After | Change |
|---|---|---|---|---|
| 48 clients store xattrs of 65,000 zeros for 12 s | The limits count compressed bytes, but a leader's rows and every checkpoint hold the decompressed ones | 1,458 MiB on the leader, 935 on a follower | 342, 315 | A batch that compresses over 16 times is stored plain |
| One client adds 1,500 small xattrs to one inode | The same; and an entry has only a row's last version, while the leader keeps all | 550 MiB | 310, and 273 on a follower that had 89 | Also, an entry counts as at least an eighth of its rows at its leader |
| 256 writers of 65,000 random bytes, with the store stopped and `checkpoint_mib` 8 | A full entry was proposed whatever the backlog | Over 4,096 MiB within 15 s on a sole server; 3,094 on a leader of three | 359; 340 | Mutations wait after one such entry |

The zeros now cost as much as random bytes: 9,653 files in those 12 s against 24,160. Counting the decompressed size in `RaftLog` would keep that speed, but Raft would then have to parse payloads. It was not built.

In the last row, the stalled leader of three now hands its shards over. Its successor then reached 1,458 MiB, which fits the 1 GiB of `recovery_log_bytes` that it keeps for that follower.

Mutations wait before they take locks. Those that already wait for a lock or a recall still run, so the limit on mutations in flight bounds that excess.

## The parts of a server's memory, and their measured peaks

| Part | Bound | With the defaults |
|---|---|---|
| Blocks, indexes and filters of the store | `cache_mib` | 256 MiB |
| Rows of the shards that it leads | `row_cache_mib`, plus 40% to 80% for their index. The shard loops divide it equally | 230 MiB |
| Log entries before their checkpoint | 1 to 2 times `checkpoint_mib` | 96 MiB |
| Code, buffers, compactions, the allocator's thread caches and the freed pages that it keeps for two minutes | 200 to 300 MiB under load | 300 MiB |
| While the store lags: log entries | 8 times `checkpoint_mib`, plus the entries in flight | 384 MiB |
| While the store lags: rows of the entries that it leads, which cannot be evicted | Entries of 4 times `checkpoint_mib`; the rows of creates take about 4.5 times their size | 290 MiB for a third of the writes, 860 MiB for all |
| Logs for a follower that is down or catches up | `retained_log_bytes` and `recovery_log_bytes` | 128 MiB and 1 GiB |

Sessions add their cached values and replies.
The file count adds a reader and two descriptors for each table file of 64 MiB. The compaction after a catch-up has 16 MiB of readahead
buffers, but at least 16 KiB for each received file.

These peaks of resident memory are from one run each, on a 32-core machine under other load. The journal has the method.

| Servers | Session and shard loops | `cache_mib`, `row_cache_mib`, `checkpoint_mib` | Load | Peak, MiB |
|---|---|---|---|---|
| 1 | 1, 0 | 256, 128, 48 | Creates, in a new directory for each 1.5 million | 830, from 13 to 33 million files |
| 3 | 2, 2 | 256, 128, 48 | Creates, in a new directory for each 5 million | 850 from 15 to 45 million files; 914 at 52 million, with 340,000 creates/s and after a pause of all servers |
| 1 | 4, 4 | 64, 32, 16 | `fieldlock-fill` | 345 at 10 million files, 347 at 32 million |
| 3 | 2, 2 | 256, 128, 48 | Creates while all checkpoints stop for 50 s, with an empty block cache | 1,178 |
