# Throughput and latency tails on one machine

## Problem

`hot-directory` must publish 50,000 files/s with a create p99 of 10 ms. The first working version saturated at 34,000
to 39,000 files/s, and missed the create limit at every rate that was tried. This entry records that first round; [thread-placement.md](thread-placement.md) and [row-cache.md](row-cache.md) continue it.

All runs: 16 servers and the generator on 32 virtual cores. Runs marked "loaded" shared the machine with compilers and
gave the servers and the generator real-time priority. Unless a range is given, a figure is one run of 7 to 16 s, and
equal runs differed by 2x at p99. Commit 334013e has the switches that were used; the next commit reverts them.

## Where the time goes

- About half of an event loop's time is the kernel's TCP path. The rest is flat: the largest items on a hot server are
  RocksDB lookups (7%), the row cache (6%) and B-trees (5%), all bound by cache misses.
- Most of the cost is fixed. At 12,000 files/s the loops already use 10 to 11 cores for 200,000 frames/s between
  servers; at 50,000 they use 13, for fewer and larger frames.
- At 50,000 files/s the event loops of the 8 hot servers are full, and the other 8 are half idle. That is the limit of
  throughput.

## Changes that were kept

| Change | Effect |
|---|---|
| Gathers pass renames that change no count | `stat_directory` p50 at 25,000/s: 101-113 ms to 22-24 ms |
| Listings read attributes in batches on the store's threads | Recount: 75,000-92,000 to 176,000-211,000 entries/s |
| One put per result, hashed grant table, one hash per row lookup, pinned recent filters, polling every 200 us when busy | Together with the two above: saturation 33,800-39,000 to 45,000-46,000 files/s (three alternating runs). Not measured apart |
| Polling every 400 us, alone (loaded) | 22% fewer TCP segments and 11% less loop CPU; latency was worse in that run |
| Huge pages for the heap (loaded, 50,000/s) | Page faults in stalls 16,407 to 175, stalls over 4 ms 805 to 237, job p99 171 to 115 ms. A fault on a huge page costs about 8 ms here, so at low rates it gains nothing |
| A leader outside the eager set syncs lazily, and follower ranks reset (loaded) | Syncs 12,300 to 10,400/s; no visible change in latency |
| Inline key prefixes, prefetching at checkpoints, faster varints | Not separable from noise |

## What did not help

| Attempt | Result |
|---|---|
| Network threads on a shared machine | 47,600 against 49,200 files/s, with worse tails. They are used only with 4 cores per server |
| Reno instead of BBR | p99 46.9 against 50.9 ms. A first, loaded run had suggested a 2x gain |
| 1 or 4 entries in flight; 0 or 1 spare followers | p50 changes by under 1.3 ms, p99 within noise |
| A minimum gap between syncs | 32% fewer syncs; p99 better in one run and not in four others |
| 48 MiB checkpoints | Same checkpoint CPU |
| Removing the directory's chmod from the workload | No visible change, so a fence that carries the new value was not built |
| Short scheduler slices, `SCHED_BATCH`, servers in the caller's session | No gain |

## The tail

An idle machine had worse tails than a loaded one with real-time priority. Logging every iteration over 4 ms showed why.

| At 10,000 to 12,000 files/s | create p50 / p99 ms | Loop stalls | Involuntary switches in them |
|---|---|---|---|
| Default | 4.2 / 27 to 43 | 20 to 50 per s | 20 each |
| Each server's loop pinned to a core | 4.4 / 34 to 49 | 3 per s | almost none; the generator stalls instead |
| Idle-priority spinners on all cores | 4.7 / 19 | 20 per s | 1 each |
| Busy polling | 2.9 to 4.9 / 13 to 43 | 2 to 13 per s | few, until two pollers share a core |
| Real-time priority, loaded | 4.8 / 11 to 14 | 1 to 2 per s | none |

1. **Threads wait for a core while a third of the machine is idle.** The kernel's command line has
   `sched_vcpu_pack=15`; the likely cause is that it packs runnable threads onto few virtual cores. Even 3,000 files/s
   had a create p99 of 21 ms.
2. **The disk has its own tail.** 0.2 to 3% of syncs take over 4 ms, varying by the minute. All 15 copies share that
   disk, so a quorum hides none of it.

Busy polling halved the create p99 in five of six runs, but never reached 10 ms, did not improve the job p99, and keeps
22 cores busy. It was not kept.

## Next

- Run a server's shards, or one hot shard's planning, on several threads.
- Fewer hops: a create crosses six event loops. Direct routing would remove two, and was not built.
- Repeat on a kernel that does not pack threads, before tuning further for this one.

## Listing

The target is 200,000 entries/s with attributes during writes. Batched attribute reads gave 235,000 on an idle cluster,
189,000 beside 5,000 files/s and 141,000 to 154,000 beside 20,000. A page of 10,000 is a serial chain: three scans of
one fragment, the attribute reads, and the encoding, mostly on the thread of one authority. No function has more than
5% of it. Parts of 2,048 or 5,000 entries instead of 4,096, reserved vectors and faster varints gave 129,000 and
140,000, so no gain. Reading the next page ahead would return attributes older than the call, which P2 forbids. What is
left is to list several hash ranges of a page at once; [operation-times.md](operation-times.md) has the result.

## Two collapses that only longer runs showed

Runs of 10 s at 50,000 files/s had looked healthy. Each row is one run with 2 million preloaded files on a shared machine.

| Run | What happened | Cause | Fix |
|---|---|---|---|
| 35 s | From the 8th second, job p99 rose to 13 s, with 200 leadership transfers | The preload left every store a backlog of up to 128 MiB. Its checkpoint took 10 s on the quarter of the cores that background threads had, so servers reported a stalled store and handed their hot shards to the few that had finished | Background threads get half of the cores, and the generator waits for the preload's checkpoints. No transfer followed |
| 32 s | From the 12th second, 100,000 evictions and 300,000 recalls a second | A full grant table counted evicted keys as excess until the sweep came round again, so it evicted every key, popular ones too | Evicted keys are not counted, popular ones stay, and a crowded table admits 200 files/s. Recalls stayed at 12,000/s, and 49,936 files/s completed over 40 s |

[store-bursts.md](store-bursts.md) has the later fix of the rule for handing leadership over. In the last run one hot loop
was saturated for 20 s during compactions, with a job p99 of 4 s.
