# Figures of 0.1.0: separate machines

The manual of 0.1.0 published these, from several commits. "This machine" and page names refer to that manual.
[The current figures](../docs/performance.md) replace them.

16 servers of 8 cores, and 24 generator machines of 4 cores, with default settings: 15 copies, TLS and `fdatasync`.
No run had a violation. performance.md has the figures from one machine.

A figure is the median of three runs on commit 150393f, with the worst in parentheses, unless stated otherwise.
Latencies are in ms. Missed targets are in bold.

```
fieldlock cluster init --directory DIR --hosts HOST,...
fieldlock-bench --config DIR/client.toml --workload workloads/NAME.toml --across-machines --warmup 2 \
    --process-count 24 --process-index I --run-id ID --io-threads 1 OPTIONS
```

## The machines and their network

The machines are virtual, on AMD EPYC hosts that they share. Their speeds differ by up to a factor of 2, and the hosts
take up to 29% of a machine's time. Traffic passes through user-space tunnels, whose delay grows with the packet rate.
A plain TCP echo of 100 bytes to the servers' machines, which does not involve Fieldlock, took:

| While | Samples | Round trip p50 / p99 |
|---|---|---|
| All machines are idle | 50,439 from all machines | 2.4 / 6.1 |
| The main job runs at 1,000 files/s | 1,254 from one generator | 2.4 / 15 |
| At 50,000 files/s | 607 | 6.3 / 65 |
| At 100,000 files/s | 589 | 10.5 / 68 |

The generator's idle round trip, which sets the latency limits, is a `totals` call: usually 3 to 9 ms. The limit on a
create's p99 is thus 19 to 37 ms. A create needs three round trips in a row: to the session server, the authority and a
quorum. **At 50,000 files/s, the p99 of one round trip exceeds that limit by itself.**

## The main job

**The target of 100,000 files/s is missed, and no rate holds the latency limits.** The cluster saturates near 85,000.

| `hot-directory --sessions 2000` | Files/s | create p50 | create p99 | Job p99 |
|---|---|---|---|---|
| `--rate 100000 --duration 30` | **85,017 (72,592)**; at best 99,689 | 860 (2,517) | 7,684 (11,073) | 8,321 (12,012) |
| `--rate 50000 --duration 20`, one run | 49,949 | 48 | **163** | **346** |
| `--rate 1000 --duration 10 --preload 200000`, one run | 1,004 | 15 | **66** | **128** |

At 100,000 files/s the readers complete only 29 to 43% of their jobs, and a chmod of the directory revokes about 120 grants.

| Utilization at 100,000 offered files/s | `Node` thread | Tunnel, of one core | Sessions |
|---|---|---|---|
| The directory's 8 servers | 61 to 96% | 32 to 46% | Under 5 |
| The other 8 | 41 to 66% | 64 to 88% | About 260 |

The limit is the `Node` thread of the slowest of the directory's servers. Each run has a new directory, and so other
servers. That thread's profile is flat, with no function above 6%. Generators are over half idle.
[The journal](separate-machines.md#after-sessions-learned-to-move) has the remedies that were tried.

## 40,000 sessions

The rate is completed, but **the latency limits are missed**. These runs use `--io-threads 2`.

| `many-sessions --duration 10` | Target | Measured |
|---|---|---|
| Files/s, with a backlog from the warm-up | 50,000 | 51,116 (50,592) |
| create p50 | | 92 (93) |
| create p99 | About 30 | **914 (981)** |
| Largest lag of recursive totals | 1 s | 0.50 s (0.52) |

The next two paragraphs are from the earlier commit 816c092.

**Faults.** One run of `many-holders --preload 200000 --duration 16`, with a
history, completed 47,456 files/s. One generator process, with 250 of the
6,000 holders, was paused for 3 s. Then the directory's authority was killed, and restarted 4 s later. The 8 chmods of the
directory revoked 9,449 grants on average, and the slowest took 2.4 s. Recursive totals lagged by at most 0.96 s.
`fieldlock check-history --quiet-ms 3600000` passed all 3,738,170 calls with no undecided case, at a clock uncertainty of
at most 11 ms. That option leaves recursive totals to the generator's checks.

**Reconnecting.** All servers were killed and restarted during `many-sessions --preload 200000`. All sessions were connected
again after **6.9, 7.5 and 8.5 s**, against a target of 15 s. The count includes the 69 sessions of the other groups:

```
scripts/measure-reconnect DIR/client.toml 40069
```

## A server crash

The authority of the directory is killed during `hot-directory --sessions 2000 --preload 200000 --duration 14`, and
restarted 4 s later. At 75,000 files/s the readers have `workers = 512`, because 128 limit their rate at this round trip.

| In seconds | Target | `--rate 50000` | `--rate 75000` |
|---|---|---|---|
| Longest create of a writer | 2 | 1.13 (1.23) | 1.39 (1.83) |
| Longest operation | 3 | 1.83 (1.90) | **3.98 (6.93)** |
| Largest lag of recursive totals | | 0.96 (1.27) | 1.00 (1.18) |
| From the end of the load, about 10 s after the crash, until exact totals | 5 | 0.08 (0.10) | 0.08 (0.18) |

The miss is the admins' writes to files, counted from their scheduled arrival. All other operations took
at most 2.5 s.

## Other workloads

At this round trip it takes more workers than the files have, so `workers` and `servers` below are edits of the workload
file. All runs have `--duration 10`. **No create rate holds its p99 limit** of 19 to 33 ms.

| Workload and options | Target | Per second | p50 | p99 |
|---|---|---|---|---|
| `create-only --sessions 480 --preload 0 --rate 250000`, `workers = 100` | 250,000 | 249,792 (249,690) | 49 (50) | **157 (160)** |
| The same at `--rate 700000`, one run | | 534,200 | Overloaded | |
| With `--failure-tolerance 1`, `--rate 600000`, `servers = 16`, `workers = 200` | 600,000 | 601,382 (599,487) | 67 (71) | **211 (692)** |
| The same at `--rate 1200000`, one run | | 1,042,062 | Overloaded | |
| `rename-disjoint` | 60,000 | **58,554 (58,046)** | 70 (71) | 312 (323) |
| The same with `workers = 80`: 20,000 renamers | | 111,668 (110,280) | 133 (135) | 1,124 (1,124) |
| `stat-cold --sessions 192`, `workers = 256` | 2,000,000 | **782,014 (770,043)** | 53 (53) | 219 (224) |

`rename-disjoint` is a closed loop of 5,000 renamers, so latency sets its rate. In `stat-cold`, 11 of the 16 `Node`
threads are over 90% utilized.

On the earlier commit 77a12a5, one run of `stat-cold` with `--preload 20000000`, `--failure-tolerance 1` and
`cache_mib = 8` did 218,000 stats/s for 2 s from the page cache, and 18,000 for 6 s while that cache was dropped 5 times a
second. It was stopped before its recount.

## Ten minutes

On the earlier commit 816c092, one run of
`hot-directory-steady --rate 12000 --io-threads 4`, without a warm-up, on 16 other servers of the same kind.
This workload needs a single generator process, whose machine's tunnel was full near that rate.

| Figure | Target | Measured |
|---|---|---|
| Last minute against the first | 90% | 100.3% |
| Job p50 / p99 in the median second | | 74 / 275 ms |
| Largest journal, in the first and the last 100 s | Flat | 129 and 129 MiB |
| Largest resident memory, in the first and the last 100 s | Flat | 344 and 511 MiB |

Memory stopped growing after 400 s on the sampled servers of the directory, and still grew slowly on the others, at about
370 MiB. The 51 million checks during the run passed; it was stopped before its recount.

## Traffic per server

```
build/release/bin/fieldlock-simulate --traffic 16,64,256,1000
```

The simulator runs the production logic at tolerance 1, with 4 shards for each server. Under load, each server has one
client with 20 calls per second, half creates and half stats, by absolute path in 16 directories. The crash is that of
the root's authority, under that load, and covers the next 2 s. Figures are what a server sends to other servers per
second, without TLS and TCP: the mean, and the most loaded server in parentheses. A relayed frame also counts as one message
on each hop.

| Servers | Phase | Frames | Messages | Bytes |
|---:|---|---:|---:|---:|
| 16 | Idle | 166 (179) | 276 (299) | 7,685 (8,727) |
| 64 | | 167 (192) | 276 (318) | 8,004 (9,961) |
| 256 | | 167 (208) | 275 (318) | 8,237 (9,668) |
| 1,000 | | 167 (209) | 275 (319) | 8,287 (9,891) |
| 16 | Load | 401 (578) | 557 (770) | 22,398 (40,250) |
| 64 | | 363 (868) | 525 (2,037) | 21,477 (89,888) |
| 256 | | 394 (1,742) | 554 (5,042) | 22,805 (197,414) |
| 1,000 | | 452 (2,966) | 658 (10,712) | 26,019 (362,940) |
| 16 | Crash | 381 (542) | 542 (766) | 21,225 (33,269) |
| 64 | | 347 (790) | 504 (1,702) | 20,366 (64,458) |
| 256 | | 391 (1,702) | 546 (4,947) | 22,447 (191,236) |
| 1,000 | | 447 (3,554) | 652 (16,174) | 25,986 (529,339) |

Ten seconds after the load, the figures are those of an idle cluster again. The test `Traffic` fails if an idle server
sends more in a larger cluster.

With `--calls-per-second 400 --directories 256`, where every client uses every directory, a server sends 1,795 frames per
second among 16 servers, 2,702 among 64 and 4,003 among 256.

## Throughput per server

```
fieldlock cluster init --directory DIR --hosts HOST,... --failure-tolerance 1 --lease-ms 4000
fieldlock-bench --config DIR/client.toml --workload workloads/scale-out.toml --duration 15 --across-machines \
    --rate $((8000 * S)) --sessions $((32 * S)) --process-count $((S / 2)) --process-index I --run-id ID
```

S servers and S / 2 generator processes each had a virtual machine of 2 cores, with 512 jobs in flight for each server. The
offered rate exceeds the capacity, so the latency limits do not hold. No call failed, and no answer was wrong. The two series
ran on different sets of machines, and the second on a newer build.

| Series | Servers | Jobs/s | Per server: median, worst | Medians against 16 | `set_size` p50, ms |
|---:|---:|---|---:|---:|---:|
| 1 | 16 | 86,254, 96,312, 102,035 | 6,020, 5,391 | | 61 |
| | 64 | 328,249, 339,174, 347,432 | 5,300, 5,129 | 88% | 61 |
| | 256 | 952,242, 970,865, 979,966 | 3,792, 3,720 | 63% | 73 |
| 2 | 16 | 97,798, 107,044, 109,076 | 6,690, 6,112 | | 53 |
| | 256 | 994,703, 1,001,604, 1,004,067, 1,020,329 | 3,917, 3,886 | 59% | 74 |

**The target of 60% at 256 servers is met in the first series, and missed by 1.4 points in the second.** That is less than
the spread of the runs at 16. Three of the last four runs sent a round's frames in another order, which made no difference.

All traffic went through user-space tunnels, with an idle round trip of 3 to 5 ms. They cost more CPU than `fieldlockd`, for
each packet, and the machines' speeds differ by up to a factor of 2. At 256 servers a machine was a third idle: latency
limits the rate there. With `--sessions $((64 * S))`, one run each did 7,530 jobs/s per server at 16 and 4,537 at 256, or 60%.

In one run of 25 s at 256 servers, two servers were killed and two paused for 10 s. No call failed, and the recount was
right. The first generator's worst second after the faults had 77% of the jobs of the second before them, and the longest
`set_size` took 7.7 s.

## Faults on 1,000 machines

```
fieldlock cluster init --directory DIR --hosts HOST,... --racks RACK,... --failure-tolerance 1 --lease-ms 4000
fieldlock-bench --config DIR/client.toml --workload workloads/three-storms.toml --duration 90 --across-machines \
    --process-count 744 --process-index I --run-id ID --history history-I.jsonl --clock-address HOST:7399
cat history-*.jsonl > all.jsonl && fieldlock check-history all.jsonl
```

One run, on the same network and without relays: 256 servers in 8 racks, and 744 client machines of 1 or 2 cores.

| Seconds | Fault |
|---|---|
| 9 to 27 | 20 client machines are paused, with 140 holders and 40 renamers |
| 15 to 31 | A rack of 32 servers loses power and its unsynced writes |
| 44 to 94 | Another rack is partitioned. The partition and its end each took 18 to 32 s to reach all machines |
| 94 | A third rack loses power, and the recount finishes without it |

| Load | Result |
|---|---|
| 5,000 holders of one directory, 18 chmods | 4,819 grants revoked per chmod, in a median of 84 ms. Four chmods waited for a lease, at most 4,250 ms |
| 500 jobs/s in 64 fragments, 10,614 reads of their statistics | Median 53 ms, longest 1.8 s. Totals were exact 564 ms after the last job |
| 500 concurrent renamers | 2.4 million calls. The 300 with names of their own had a median of 16 ms; all 246 of them whose directories were located used three servers |
| All calls | None failed. The longest on a machine that was not paused took 7.1 s |
| History | **Passed:** 3,286,732 calls, no violation and no undecided case. The check took 6 minutes of CPU and 3.5 GB |

The clock uncertainty was 3.3 ms at the median, 5.8 ms at p99 and 42 ms at
most. In a copy of the history, one read was given the previous mode of the directory. It began 0.85 ms after the chmod
returned on another machine, and the checker reported it.

## After a crash

Reads, and writes of new files, resume with the election. Other writes to the
server's shards wait for its lease, if it held any of their cached values.

| Longest call, in ms | Three runs |
|---|---|
| create | 477, 486, 491 |
| stat | 475, 479, 485 |
| Any operation | 1,534, 1,534, 1,536 |

These are from `hot-directory --rate 10000 --preload 100000` on 16 servers with default settings, with SIGKILL of the
directory's authority. They and the next figures are from one 32-core machine that was loaded with other work.

## Growth under load

```
scripts/check-growth
```

The script starts 8 servers, and runs `hot-directory` with a history. Meanwhile it adds 8 servers, replaces one, and
kills the 7 initial servers that remain. It fails if a call fails or the history has a violation. `RATE` (1,000),
`PRELOAD` (50,000), `DURATION` (45), `FIELDLOCK_BASE_PORT` (7600, and 51 ports) and `FIELDLOCK_BIN` change its settings.

| Step | Seconds, in three runs | Jobs in the worst second, of 1,000 |
|---|---|---|
| Growth from 8 to 16 servers | 7.6, 7.6, 12.2 | 939 |
| Replacement of one | 6.4, 6.9, 7.6 | 910 |
| Loss of 7 | | 701 |

No call failed, the longest took 1.7 s, and each history of about 590,000 calls passed.
