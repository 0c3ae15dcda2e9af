# Figures of 0.1.0: storage and memory

The manual of 0.1.0 published these, from several commits. "This machine" and page names refer to that manual.
[The current figures](../docs/performance.md) replace them.

## Memory

The table has the peak resident memory of the three servers of one cluster with `--shards 6`, each with its own
settings and a copy of every file. Each column is one run of 15 to 30 s of `fieldlock-fill --io-threads 3 create --writers 200
--calls-per-writer 48` after a restart, on a loaded machine with 32 AMD EPYC cores, while the larger stores were compacted.
**Only 18 to 20 million files of the larger stores were created by clients.** The others are rows of the same form from
`experiments/pad_store`, which no lookup reads, so the largest block cache was not full.

| `cache_mib`, `row_cache_mib`, `checkpoint_mib` | 2 million files | 58 million | 113 million | Bytes per file at 113 million (limit 4) |
|---|---|---|---|---|
| 32, 16, 8 | 256 MiB | 361 MiB | 401 MiB | 3.7 |
| 64, 32, 16 | 273 MiB | 381 MiB | 411 MiB | 3.8 |
| 256, 128, 48 (default) | 395 MiB | 633 MiB | 677 MiB | **6.3** |

With the defaults, the limit holds from about 250 million files per server (a projection, for a peak of 950 MiB).
3 billion files on 16 servers are 560 million or more on each.

## One cluster with 3 billion files

80 servers on virtual machines of 2 AMD EPYC cores and 8 GiB, with `--failure-tolerance 1 --shards 160`. The machines'
traffic went through user-space tunnels, and their speeds differed. 12 client machines created 1.7 million files/s with
`--io-threads 2 create --writers 800 --calls-per-writer 48`, and no call failed. Each figure here and in the next section
is from one run, with the server of commit fbaf155.

| | 1% | 10% | 100% |
|---|---|---|---|
| Files, confirmed by `verify` | 30 million | 300 million | 3 billion |
| Store bytes per file and copy (limit 150, target 80) | 46.8 | 47.6 | 59.2 during compactions; 46.3 on a server without one |
| Resident memory of a server, mean | 208 MiB | 382 MiB | 753 MiB; the highest peak was 969 MiB |
| The same per file that it stores (limit 4 bytes) | 194 bytes | 36 bytes | **7.0 bytes** |
| Create p50 / p99, ms | 7.2 / 16 | 7.0 / 20 | 8.7 / 88 |
| Cold stat of a file p50 / p99, ms | 4.6 / 11 | 4.7 / 12 | 6.7 / 149 |
| Cold stat of a directory by path p50 / p99, ms | 8.1 / 22 | 12 / 46 | 20 / 216 |
| Restart | 1.8 s | 1.6 s | 1.6 to 2.3 s on five servers |
| Failover | 1.0 s | 1.0 s | 1.2 s |

- Latencies are from `verify --duration 4`, 69 to 136 samples, after every server's page cache was dropped. They are
  mostly network time. At 100%, compactions were still running; two minutes later, without another drop, the three p99
  were 23, 36 and 30 ms.
- Memory grows until the block cache and the row caches are full. **The limit of 4 bytes is not met at this size** with
  the default budgets.
- A restart is the time from starting a killed server with an empty page cache until `cluster status` shows it `up`.
  One second of it is a fixed wait.
- A failover is the longest call of `verify --duration 7 --sessions 32` while one server was killed.

## One server alone

A cluster of one server, on 4 cores with the client beside it. 100% is half of its 8 GiB file system.

| | 0.7% | 7% | 100% |
|---|---|---|---|
| Files | 640,000 | 6.4 million | 86 million |
| Store bytes per file | 46.8 | 46.7 | 46.6 |
| Resident memory after the fill | 342 MiB | 392 MiB | 654 MiB (8.0 bytes a file) |
| Anonymous memory after a restart | 48 MiB | 75 MiB | 78 MiB |
| Create p50 / p99, ms | 1.4 / 4.7 | 0.9 / 1.6 | 1.4 / 2.9 |
| Cold stat of a file p50 / p99, ms | 1.3 / 3.8 | 1.0 / 1.7 | 1.6 / 4.0 |
| Restart until `up` | 0.17 s | 0.17 s | 0.17 s |
| The first create then waits | 1.4 s | 1.4 s | 1.4 s |

## Catch-up of an empty server

One server of an idle cluster was killed, its `data/` removed, and it was started again. Disk bandwidth is from
`dd bs=1M count=1000 conv=fsync`, and network bandwidth from three TCP streams into that machine.

| Cluster | Store | Disk | Network | Catch-up until `up` | Share of the lower bandwidth (limit: half) |
|---|---|---|---|---|---|
| 7 servers of 3 cores, 7 copies, 32 shards | 1.11 GB | 244 MB/s | 289 MB/s | 6.3, 7.0 and 7.3 s: 153 to 177 MB/s | 63 to 72% |
| The 80 servers above, 6 shards on each | 5.2 GB | 576 MB/s | 206 MB/s | 170 MB/s at first; stopped after 75 s at 93%, a mean of 65 MB/s | **31%** |

Those two rows are from commit fbaf155, whose senders built each shard's tables on one thread. A sender now uses up to
four threads for a shard. Three servers with 6 shards and 2.4 GB each, on one loaded machine with 32 cores:

| Threads for a shard | Catch-up until `up` | Rate |
|---|---|---|
| 1 | 28.0 s | 85 MB/s |
| 4 | 10.2 and 12.7 s | 230 and 190 MB/s |

**That is 13 to 15% of this machine's disk (1.5 GB/s), so the limit of half is not met here.** The senders' CPU is the
limit: a core builds about 1 million keys a second, which is 30 MB/s of names and about 11 MB/s of inodes, and all three
servers share 16 cores for that. Catch-up needs about one idle sender core for each 20 MB/s, at most four for each shard.
The 80 servers were not measured again; their two cores would at most double the 31% (a projection).

## Scrub, backup and restore

Three servers with 32 shards and the command ran on one machine with 32 cores and one disk, beside other work, at a load
average of 7 to 43. The table has every run; all scrubs followed a restore or a fill at once.

| Files | Scrub | Backup | Size | Restore; with another seed | Peak memory of the command |
|---|---|---|---|---|---|
| 10 million empty, in 100 directories of 4 fragments | 3.0, 4.0 and 3.7 s | 1.4 s | 189 MB | 11 s; 15 s | 51 MiB |
| 100 million synthetic, in 100,000 directories | 22, 27 and 24 s | 12 s | 3.1 GB | 110 s; 105 and 122 s | 78 MiB |

```sh
cmake --build build/release --target all maintenance_tree
experiments/maintenance/measure build/release/bin /tmp/10m 10000000 7400
experiments/maintenance/measure build/release/bin /tmp/100m 100000000 7400 synthetic  # 32 GB of disk
```

| Pause of writes in 20 backups of 8 servers, on a loaded machine | Median | Longest |
|---|---|---|
| `rename-storm`, 6,500 jobs/s | 1.1 ms | 3.0 ms |
| `hot-directory --rate 10000 --preload 100000` | 0.9 ms | 1.9 ms |

The command is `experiments/maintenance/measure-pause build/release/bin /tmp/pause 7400 workloads/rename-storm.toml`. The
pause includes the time for which the command waits for a core.
