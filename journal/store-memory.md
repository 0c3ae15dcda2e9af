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

## Open: the peak under saturating creates

`scripts/measure-operations memory` creates 10 million files at a time on 3 servers with the default budgets, and lists them. On 5aa5aa2, beside other work, the highest peak
after each step was 805, 934, 934 and 1,007 MiB in one run. In another, at a load average of up to 126, it was 814; 1,212; 1,285; 1,285; 1,289; 1,421; 1,421. The load differs from that of the
677 MiB of 0.1.0, which was not run with this script. No heap profile was taken. Suspects are the filters of a store whose compactions lag, and the freed pages of more threads.
