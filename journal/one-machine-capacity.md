# Capacity and stalls on one machine

## Problem

With 2 million preloaded files, `hot-directory` saturated at 82,000 files/s against a target of 120,000, and at 70,000 files/s its
create p99 was 31 ms or more against a limit of 10.

## Method

16 servers and the generator on 32 virtual cores, with the default settings. Figures are single runs on a machine that ran nothing else, unless
stated. Its host is shared: **a run from which the host takes a core or more misses the limits with any build**. One with 3.1 stolen
cores had a create p99 of 583 ms, and the next run, with none, 9.3 ms. That explains the earlier figure of 579 ms.

Stalls were found without changing the programs. `perf record` traced `epoll_pwait2`, `sched_switch` and timer samples on the loops' cores, and a
script attributed the time of each iteration above a threshold to the sampled function, a page fault, or the call that blocked.

A pointer chase over 4 MiB already takes 184 ns a step here, as over 64 MiB. The L3 cache is thus of no use, and the cost of code is its count of L2 misses.

## The generator was the first limit

Its 6 I/O threads were 90% busy at every rate, with iterations of 6.4 ms at p99 against 2.1 ms on the servers. The threads that offer jobs
shared their 8 cores at equal real-time priority. Runs of 6 s after a warm-up of 2 s, with unchanged servers:

| I/O threads | At 70,000 files/s: create p50 / p99, ms | Uncached stat p99 |
|---|---|---|
| 6 | 6.0 / 15.3 | 10.9 |
| 8, with the dispatchers on other cores (chosen) | 5.1 / 7.7 | 5.1 |
| 10 | 5.7 / 8.9 | 6.2 |

This is a gain of the measurement, not of the servers. So is the next: the caches of the 32 reader sessions double in the same second, and
the first touches of huge pages then stalled the I/O threads 81 times in 37 s, for up to 25 ms. The generator now uses the servers' prefaulted heap.

## Rows

RocksDB took 12 to 17% of a hot loop: a fifth or more of the stats missed the row cache, and each cost two lookups of about 10 µs. A shard had at
most 8 MiB of written and 8 MiB of read rows, although the server's other three shards used nothing. The shards of a loop now share `row_cache_mib`,
whose default is unchanged. The preloaded rows then stay in memory until new ones displace them.

| Both with 8 I/O threads | 16 MiB a shard | Shared |
|---|---|---|
| Files/s of 150,000 offered, 8 s | 96,870 (0.8 cores stolen) | 133,030 |
| Thousands of files in each of those seconds | 48, 79, 109, 108, 99, 110, 107, 111 | 114, 138, 140, 135, 144, 126, 133, 131 |
| Job p99 of the first second at 70,000 files/s, ms | 78 | 38 |

The second build also has the shorter checkpoint stalls below. The first two seconds were most of the gap between a preload of 2 million and one of 100,000.
This gain depends on the directory's rows being in memory, as they are after it was written. A directory that a leader has never read still starts slowly.

Moving the lookups to the read threads was considered and not built: the machine has no idle cores at saturation. Page checksums are not visible in the
profile: `preadv2`, whose result they verify, was 0.3% of the loops before the cache was shared.

## Stalls of the event loops

| Stall | Cause | Fix |
|---|---|---|
| About 4 ms, twice in each checkpoint, on every server | Copying and dropping tens of thousands of `shared_ptr`s: each atomic operation waited for its own cache miss | Prefetching. 27 ms in 7 s became 2 ms in 37 s |
| 8 to 12 ms, several times in a row, at a listing | Ordering written rows in slices that grew from 2,048 by 512 | Slices grow from 512 by 32. The order restarts at each checkpoint, so it needs no erasures |
| Up to 12 ms, 104 ms in 13 s, in `hot-directory-steady` | `pthread_cond_signal` waited for a read thread that had been woken but had no core | A semaphore |
| 5 to 10 ms, once for each hot shard | The grant table's growth | Not fixed |

## What did not help

- **Unix sockets** between local processes. In a microbenchmark of 16 threads, a frame of 1,200 bytes cost 5.9 µs against 11.6 with TCP, and Reno or
  CUBIC instead of BBR saved under 1 µs. That projects to 3 of 29 cores. It was not built, because no cluster of separate machines would gain.
- Confining background threads to the last quarter of the cores: no change of any latency.
