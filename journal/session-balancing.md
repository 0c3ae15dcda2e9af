# Moving sessions off the hot servers

## Problem

At 40,000 files/s the 8 event loops of the hot directory were 94 to 99% busy, with a p99 of 3.2 ms for one iteration. The
other 8 did little besides following, and their 55% was mostly spinning. A profile by component put the hot loops at 37%
sockets and TLS, 10% RocksDB, 8% session server and 45% authority. About half of their sends went to clients. Earlier rounds
had looked for a cheaper request; this one moved work that need not be on those threads.

## Design

| Option | Verdict |
|---|---|
| Choose the server at connect time | Sessions outlive a hot directory, and connect before it is hot |
| Balance by counted requests | Deterministic, but blind to a slow machine. Not built |
| Balance by busy share | A loop that batches is over 80% busy at any high load, so it separates badly. Not built |
| Balance by the event loop's delay, which every frame already carries | Chosen |

A redirect goes to the session of an arriving call, so busy sessions move first and idle ones keep their caches. The client
connects before it leaves, and then reuses the failover path: it drops its grants, says Goodbye and resends. So the move adds no
state to the lease protocol, and the models still describe it. Two in five simulator seeds redirect at any delay.

## What each change gained

Single runs of 10 to 30 s at 50,000 files/s with 2 million preloaded files. The host takes between 0 and 8 cores from this
machine, varying by the minute; only runs in which it took under 0.5 are listed. Effects below about 1 ms at p99 are noise.

| Change, cumulative | create p50 / p99, ms | Job p99, ms | Also |
|---|---|---|---|
| Before, at 40,000 | 6.9 / 19.8; 6.5 / 22.3 | 59; 68 | At 50,000 the job p99 had been about 2 s |
| Sessions move | 6.2 / 18.6 | 50 | A hot iteration's p99: 1.8 ms |
| 8 entries in flight instead of 3, and Reno | 5.0 / 14.9; 4.5 / 14.9 | 38; 39 | The wait for a slot fell from 0.65 to 0.13 ms. 6 was kept, with 0.21 ms; Reno was not |
| Larger allocator caches | Not measured alone | | The allocator's share of a hot loop: 5.9% to 2.9% |
| Three reads of statistics in flight | | | Their p50: 16 to 18 ms before, 10 to 11 after; p99 58 to 77 before, 34 to 50 after |
| Link-time optimization | Not measured alone | | 5% of a loop in [row-cache.md](row-cache.md) |
| Paced background writes and a filter of names ([apply-path.md](apply-path.md)) | 5.4 / 14.2; 5.4 / 11.8 | 44; 35 | On a second machine, with the next section's fix. After the first second: 8.9 and 10.8 ms |
| Reported loads | | | Journal syncs: 13,300 to 9,200 a second |
| The reserved descriptor table | | | The job p99 of the first second: 83 to 132 ms before, 53 after |

With all of them, 90,000 offered files/s completed at 89,600 for 10 s; saturation had been 63,000.

## The stall of 50 ms

It had appeared once a second on one machine and never on the other, and two guesses about locks had been wrong. A trace of
every iteration on that machine showed all hot loops stopping together, in any phase, without a context switch of their own.
`sched_rt_runtime_us` was 950,000 there and 1,000,000 on the other: the kernel throttles a real-time thread that uses over 95% of
its core, for the rest of the second. Batching takes a loop to that share long before it is overloaded.

| On that machine | create p99, ms | Iterations or gaps over 12 ms |
|---|---|---|
| Five runs | 35 to 51 | 202 to 390 trace events |
| With short pauses that keep the thread at 93% | 16.7 | 4 |

Changing the kernel's setting was rejected: a server should work with the default. The pauses cost up to 7% of a saturated
loop, which the kernel would mostly take anyway, and nothing where there is no limit.

## Two faults that the trace showed

- **All 16 servers synced eagerly.** A server counted the bytes of the leaders that it follows, and with 15 voters it does not
  follow one. It took that leader for idle and made it an eager follower. Servers now report their own load.
- **Every loop stopped for 20 to 30 ms when sessions moved.** The accepting thread crossed 64 descriptors, and the kernel waits
  for an RCU grace period when it grows the table of a process with several threads. That cause was inferred; reserving the table at
  the start removed the stalls.

## Not kept

| Attempt | Result |
|---|---|
| Profile-guided optimization | About 10% less time in the project's own code, relative to the kernel's, in one noisy run, with link-time optimization included. The code waits for data, not instructions, and a build would need a training run |
| Polling every 300 µs; 12 entries in flight; reversed order of sends | No gain above the noise |
| Unix sockets or shared memory between local servers | Not built. They would speed up only a cluster on one machine, which no site runs |
| Avoiding the inode write of `fdatasync` | On ext4 without a journal, a changed mtime costs a synchronous inode write, with as many samples as the flush. No documented interface avoids it |

## After a crash

A hot shard's new leader could be another hot server, whose thread cannot carry two. Busy leaders now start their elections
last. At 50,000 files/s on one machine, one run each, the longest create was 977 ms before and 706 ms after, and the longest
operation 1.57 and 1.55 s. The first run probably had no such collision, so it shows no gain; the rule is for the half of
the elections that would.

## Redirects that never stopped

The first rule used delays alone: over 0.4 ms, to a server with at most 60% of it. The counters then showed 20 to 130 redirects a
second in steady state, as noise moved sessions between the 8 other servers. Each move costs two handshakes and the session's
cache. Short delays now count only from a busy leader to a server that is not one; one run then had 9 a second, the start included.

## The limit that remains

Eight runs of 60 s at 50,000 files/s had create p99s from 8.2 to 12.3 ms, and four held every limit. The median create takes 5 to 6 ms:
8 iterations of event loops, of which over a third is the kernel's TCP path, and 1.6 ms of journal syncs on a disk that 15 copies share.
The tail follows the host. With no stolen time a flush had a p99 of 1 ms; with 1.3 to 3.3 stolen cores it had 3.7 to 7.7 ms, and even
30,000 files/s missed the limit. Not tried: a server's shards on several threads, which is also what separate machines need; starting
the next sync without a turn of the event loop; fewer, larger appends to lazy followers; a single-round rename.

The longest create while a new directory splits rose from 76 (86) to 104 (122) ms over these changes. Sessions now move during
those splits, which is the probable cause; it was not traced.

## Redirects by delay

Three rules moved sessions: off a hot leader, at a delay of 2 ms, and by round trip. Each was turned off with a temporary switch.

| Load | Figure | With both rules by delay | Without |
|---|---|---|---|
| `hot-directory` at 70,000 files/s for 3 s, idle machine, alternating | create p50 / p99, ms | 5.4 / 11.7; 6.8 / 14.0; 6.2 / 12.8 | 5.9 / 12.2; 7.0 / 12.0; 6.8 / 12.9 |
| | Directory statistics p50, ms | 3.4; 4.3; 3.9 | 4.3; 5.6; 5.3 |
| 8 servers, 150,000 offered, beside other load; "without" has no redirect at all | Files/s | 87,000, with 635 redirects | 112,000 |
| `overload-peak`, beside other load; the same | Creates/s | 277,000, with 83 redirects | 392,000 |
| `create-saturation` with 4 shard loops | Thousands of calls at each server | 461, 706, 1,229, with 799 redirects, beside other load | 1,650, 1,692, 1,601 |

The rule for hot leaders stays: it lowered the medians in three of three pairs, though not the p99. **The rule of 2 ms is deleted**, because it acts only in an overload, where
every move adds load. The other two rules then moved as many sessions between overloaded servers, so no session now moves to a delay over 3 ms. The rule by round trip was not
compared again; it needs [separate machines](cluster-latency.md). `overload-peak` still has 0 to 25 redirects, which leave its sessions uneven. Their rule and their cost were not traced.

## The rules in detail

Every call of a session passes through its session server, so a slow or heavily loaded server delays them all. Such a server **redirects** sessions
to faster ones. A server's **latency** is its [round trip](../docs/design/batching.md) plus twice the time that input waits for its event loops.

| A server redirects when | To a server |
|---|---|
| It is a [hot leader](../docs/design/replication.md) without [session loops](../docs/design/threads.md), and input waits over 0.3 ms | That is no hot leader, and has a shorter delay |
| Its latency is 15% above the median server's, and its round trip 0.75 ms longer | In the faster half |

No session moves to a longer latency, or to a server where input waits over 3 ms. A session loop redirects up to 200 sessions a second. By the last rule, the rate is proportional to the excess
latency, so that the sessions settle. A [degraded](../docs/design/slow-servers.md) server redirects all its sessions at once, whatever their caches. The library connects
to the new server first, then drops its grants and resends its calls in flight. It moves at most every 3 s, or 10 ms for each cache entry that its last move dropped, and not if `session_server` is set.
It also stays if its cache has over 1,024 entries more than it has made calls in the last seconds, because the refill would outweigh its load.
