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

## Checkpoints and compactions

**The coalescer keeps each sort key beside its change** (a7940d2), and prefetches further ahead. Alternating runs of 10 s at 70,000 files/s, with
1,000 preloaded files:

| | Without | With (chosen) |
|---|---|---|
| Cores of the 16 checkpoint threads | 2.47; 2.13; 1.96 | 2.15; 2.04; 1.88 |
| Stolen cores | 0.47; 0.49; 0.02 | 0.12; 0.06; 0.01 |
| create p99, ms | 13.0; 16.7; 9.8 | 33.8; 9.6; 10.03 |

Only the third pair is undisturbed. It suggests a gain of 4% of the checkpoints' CPU time, and none in latency. Its p99 is also 2 ms above that of runs with the
full preload. The likely cause, not isolated, is that new journals still prewrite their segments, which took 0.15 cores here.

**A rate limiter for compactions** (3c8c552) was meant to shorten the journal's syncs, and 306e973 reverts it. It started at 13 MiB/s, so no compaction
had finished 5 s after 800,000 creates. It also applied to the compactions that free a full disk. Its effect on latency was not measured, and
70,000 files/s holds without it.

## The steady workload misses one limit

`hot-directory-steady` at 50,000 files/s had a create p99 of 7.7 ms in a run of 15 s, but of 11.1 and 11.2 ms in two of 10 minutes. A short run does not predict it.

| Cores | 15 s | 10 minutes |
|---|---|---|
| Event loops | 14.8 | 14.4; 14.3 |
| Checkpoints | 2.4 | 2.6; 2.5 |
| Compactions | Under 0.05 | 2.8; 2.8 |
| Journal syncs | 1.3 | 1.3; 1.3 |
| The generator | 7.3 | 6.6; 6.6 |

The median create stays at 5.3 ms, and the tail does not grow after the first two minutes. In 38 and 25 of the 600 seconds, the job p99 was over 40 ms, and once 434 ms.
The median of directory statistics rose from 4 to 16 ms, which is unexplained. Compactions of 15 copies on the journals' disk are the
only added work in the table, and so the suspect; those seconds were not traced. The next experiment is a limiter that exempts small stores and full disks.

## Cores at 500 files/s

The target is 4 cores. With the bystanders, that rate is 3,250 changes a second, which rarely share an entry, and 9 servers sync each entry at once.
The 16 loops wake 55,000 times a second, and the journal threads 48,000 times. In a profile of the loops beside other load, 33% of the samples were in
`epoll_pwait2`, nearly all in the context switch, 26% in `send`, including the receiver's wake-up, and 4% in `recv`.

Single runs of 4 s. Cores are the sum of the server threads' `schedstat`. "Aligned" leaders propose only at multiples of an interval on the host's clock, so
that the entries of different shards share a sync.

| Variant | Cores | create p50, ms | Uncached stat p50, ms |
|---|---|---|---|
| Unchanged (chosen) | 7.6 | 2.0 | 0.5 |
| Aligned at 1 ms | 7.4 | 2.5 | 0.4 |
| At 2 ms | 6.7 | 3.1 | 0.4 |
| At 3 ms | 5.7 | 3.6 | 0.5 |
| At 2 ms, without the spare eager follower | 5.7 | 2.9 | 0.5 |
| Rounds of at least 1 ms | 6.9 | 3.9 | 1.1 |
| Polling every 500 µs from 2,000 events/s | 5.2 | 3.5 | 1.1 |
| Every 400 µs, and aligned at 2 ms | 5.1 | 3.8 | 0.9 |

No variant reaches the target, and each slows blocking callers. The commit "Prototype aligned proposals and slower polling for light load" has the switches, and the next commit reverts it.

**Alignment at 2 ms seemed to meet the target:** `/proc/stat` showed 3.1 cores beside the generator's, against 6.4 unchanged. `schedstat` contradicts that.
`/proc/stat` samples at the kernel's ticks, so it presumably misses work that starts just after them.

At 70,000 files/s, alignment at 1 ms had a create p99 of 7.6 ms and at 2 ms of 9.4 ms, in single runs of 8 s. Unchanged servers had 8.5 ms over 30 s.

### Fewer wakeups without a fixed interval

A later series, on a faster host and with [fixed journal cores](thread-placement.md#one-core-for-each-journal), switched the variant every second of one run, five times each. The host took 0.6 to 1.6 cores.
A loop that **waits for its sync** reads no socket until that sync ends, for at most 600 µs, because new entries could not be written earlier anyway.

| Medians | Cores of the loops and journals | Job p50, ms |
|---|---|---|
| Unchanged (chosen) | 5.4 | 4.4 |
| Lazy followers after 50 ms instead of 10 | 5.4 | 4.6 |
| No spare eager follower | 5.5 | 5.2 |
| A loop waits for its sync | 4.6 | 6.5 |
| That, and 50 ms | 4.5 | 6.2 |
| 50 ms, and polling every 400 µs from 5,000 events/s | 4.3 | 6.4 |

That the wait is free was a wrong guess: calls, results and acknowledgements wait too. No variant reaches 4 cores, and each that saves any slows a job by 40% or more. Calls through a mount are serial, so
its rate would fall alike (a projection). The commit "Prototype polls that wait for a running sync, and lazy followers of 50 ms" has the code, and the next commit reverts it.

**The limit is the count of wakeups.** The cluster commits 3,570 entries a second, which take 87,000 frames, 19,000 syncs and about 115,000 wakeups. At 5.4 cores that is 47 µs for each wakeup, with the work that follows it.
With a quorum of 8, fewer wakeups need entries that wait for each other.

## Listings and slower hosts

Ordering a listing's rows in slices of 64 and the new writes, instead of 512 or more (f4bba18), cut the loops' time in iterations of over 3 ms from 197 to 8 ms. That is one pair of traces of 8 s.

On another host, 70,000 files/s then **missed the create's limit**. Alternating runs of 30 s gave a p99 of 8.2, 14.7 and 12.4 ms on 61f73f4, and 9.7, 14.9 and 15.5 on the earlier 5d4294d, so no change between them caused it.
Two runs of 60 s on 10085fa had 11.0 and 11.1. On a third host, the same commit had 6.4 in a run of 30 s with 22 busy cores, and 16.4 and 21.5 in short runs while that host took 3 cores.

On that host, `hot-directory-steady` had a create p99 of 5.6 ms in a run of 100 s, but **14.4, 13.4 and 18.9 in three of 10 minutes** on 14f6f1b. The job p99 exceeded 40 ms in 77, 42 and 67 seconds. Those came in
episodes of 1 to 4 minutes at different ages of the cluster, and one continued from the first run into the second, whose last 450 s had none. So the host, which took a mean of 0.2 to 0.7 cores, is a likelier cause than
compactions. Its stolen time was not recorded by the second, and no run alternated with the earlier build, so a regression from 11.1 is not excluded.
