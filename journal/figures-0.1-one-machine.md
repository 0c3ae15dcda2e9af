# Figures of 0.1.0: one machine

The manual of 0.1.0 published these, from several commits. "This machine" and page names refer to that manual.
[The current figures](../docs/performance.md) replace them.

Unless stated, figures are from 16 servers and the generator on one virtual machine with 32 AMD EPYC cores and one
disk, with default settings: 15 copies, TLS and `fdatasync`. Each is the median of three runs, with the worst in
parentheses. No run had a violation. The servers are of commit 150393f. benchmarks.md describes the workloads.

```
fieldlock cluster start --directory DIR
fieldlock-bench --config DIR/client.toml --workload workloads/NAME.toml OPTIONS
```

## The main job

`hot-directory`, with 2 million preloaded files. **At the target of 50,000 files/s, 4 of 8 runs held every latency limit, so
the target is not met reliably.** At 35,000 all three did. The limit that fails first is the create p99 of 10 ms.

`scripts/measure-headline hot-directory:RATE:SECONDS` runs each column, on a new cluster with a new seed. The columns are
offered files/s. Latencies are in ms and count from the scheduled arrival.

| Figure | Limit | 10,000 for 8 s | 35,000 for 60 s | 50,000 for 60 s | 80,000 for 8 s | 110,000 for 8 s |
|---|---|---|---|---|---|---|
| Completed files/s | 99% | 9,982 (9,899) | 34,989 (34,989) | 49,984 (49,946) | 74,791 (68,991) | 77,928 (73,700) |
| Runs within all limits |  | 3 of 3 | 3 of 3 | 4 of 8 | 0 of 3 | 0 of 3 |
| Cores taken by the host |  | 0.42 (0.68) | 0.09 (0.22) | 0.06 (0.37) | 0.93 (2.2) | 0.23 (0.59) |
| create p50 |  | 3.4 (3.5) | 4.4 (4.4) | 5.5 (6.2) | 156 (751) | 1,569 (1,653) |
| create p99 | 10 | 5.5 (9.3) | 8.4 (8.8) | 10.2 (12.3) | 851 (1,778) | 3,255 (3,574) |
| create p99.9 |  | 7.7 (12.7) | 14.3 (20.1) | 15.4 (46) | 1,015 (2,013) | 4,010 (4,127) |
| Job p50 |  | 8.8 (10.1) | 11.9 (12.1) | 14.8 (17.0) | 192 (789) | 1,602 (1,686) |
| Job p99 | 40 | 16.3 (25.4) | 23.3 (24.5) | 30 (36) | 885 (1,812) | 3,288 (3,607) |
| Uncached stat p99 | 10 | 2.2 (3.5) | 4.4 (4.4) | 5.9 (7.1) | 36 (100) | 604 (738) |
| Cached stat p99 |  | 0.29 (0.30) | 0.37 (0.55) | 0.39 (0.86) | 4.2 (26.7) | 541 (671) |
| p99 of the slowest of chmod, chown, set_xattr | 50 | 7.4 (10.9) | 11.7 (12.1) | 13.7 (16.0) | 61 (62) | 64 (70) |
| Directory statistics p99 | 50 | 10.0 (15.4) | 16.6 (17.2) | 25.3 (36) | 120 (173) | 122 (139) |
| Recursive totals p99 | 50 | 3.8 (4.7) | 5.1 (5.4) | 6.9 (7.9) | 35 (35) | 40 (40) |
| Bystander p99 | 20 | 5.4 (8.0) | 8.0 (8.2) | 10.8 (12.4) | 42 (48) | 56 (56) |
| Cores in use |  | 16.4 (16.6) | 22.3 (22.8) | 24.4 (24.6) | 23.9 (24.0) | 24.3 (24.4) |
| CPU per job, µs, generator included |  | 1,645 (1,658) | 638 (652) | 488 (494) | 321 (346) | 312 (331) |
| Idle round trip |  | 0.22 (0.25) | 0.21 (0.21) | 0.22 (0.26) | 0.24 (0.25) | 0.23 (0.23) |
| Grants revoked per directory chmod |  | 62 (66) | 40 (40) | 41 (43) | 64 (68) | 65 (66) |

The host of this virtual machine has other tenants. The time that they take from its cores also slows its disk, and largely
decides whether a run holds the limits. These are all runs at 50,000:

| Cores taken by the host | 0.02 | 0.03 | 0.04 | 0.04 | 0.08 | 0.16 | 0.35 | 0.37 |
|---|---|---|---|---|---|---|---|---|
| create p99 | 8.2 | 8.7 | 9.7 | 11.6 | 9.6 | 10.7 | 12.3 | 12.1 |

Lower rates fail the same way: three runs of 30,000 for 60 s lost 0.9, 1.6 and 10.9 cores, and none held the limits. In the first
0.3 s of a sudden load, sessions are still moving and most creates take over 10 ms. That determines the p99 of a run of 8 s.

![Latency of hot-directory against the offered rate](figures-0.1-latency.svg)

The plot has every run, also those that lost up to 11 cores. The runs from 30,000 to 35,000 and at 50,000 took 60 s, and the others 8 s.

```
scripts/plot-latency --reports journal/figures-0.1-latency.jsonl --output journal/figures-0.1-latency.svg --title hot-directory
```

`create-only`, with the same preload. Its target is 100,000 creates/s within a p99 of 10 ms.

| Offered creates/s | Completed | p50 | p99 | Cores taken by the host | Runs within the limit |
|---|---|---|---|---|---|
| 100,000 for 30 s | 99,985 (99,963) | 3.3 (3.4) | 6.2 (7.1) | 0.07 (0.29) | 3 of 3 |
| 200,000 for 30 s | 200,000 (199,955) | 4.2 (4.5) | 9.3 (10.9) | 0.05 (0.38) | 2 of 3 |
| 100,000 for 8 s | 99,795 (99,795) | 7.7 (9.1) | 19.7 (26.1) | 3.3 (4.0) | 0 of 3 |
| 200,000 for 8 s | 199,940 (199,472) | 6.1 (11.5) | 16.4 (25.2) | 0.92 (2.9) | 0 of 3 |

cluster-performance.md has the figures from 16 separate machines.

roofline.md sets the cost of one file against the limits of the hardware.

## Comparisons

In each comparison the two sides alternated on one machine.

| Comparison | Other side, files/s | Fieldlock, files/s | Ratio | Target |
|---|---|---|---|---|
| Durable CephFS 16.2.15 at saturation, `scripts/compare-cephfs` | 2,385 (2,370) | 81,126 (80,600) | 34 | 20 |
| The tag `baseline`, five runs with 50,000 offered for 15 s | 34,677 (29,006), with a create p99 of 6.8 s | The column for 50,000 above | 1.4 | |

CephFS has its fastest measured configuration, 16 metadata servers and 1,024 writers, and
less work: only the writers, 100,000 preloaded files, 3 copies and no TLS.
Fieldlock is offered 110,000 files/s with the stats of that rate. Its job p99 is then up to 4.8 s, and that of CephFS's closed
loop 1.2 s.

To measure the baseline, build that tag and run
`FIELDLOCK_BIN=ITS_BIN_DIRECTORY scripts/measure-headline hot-directory:50000:15`.

## Other workloads

| Workload and options | Figure | Target | Measured |
|---|---|---|---|
| `create-only --preload 0 --rate 600000 --duration 4` | Creates/s at saturation | | 351,000 (334,000) |
| `create-no-layout --rate 600000 --duration 4` | The same, with automatic splits | 80% of that | 293,000 (292,000) |
| `create-no-layout --rate 50000 --duration 3` | Longest create while it splits; its p99 and p99.9 | 100 ms | **104 (122) ms, missed**; 47 (50) and 86 (88) ms |
| `rename-storm --duration 5` | Renames/s | | 6,218 (6,063) |
| | Longest wait | 2 s | 0.53 (0.79) s |
| `link-storm --duration 3` | Links/s to one inode | 5,000 | 20,200 (18,400) |
| `list-during-writes --preload 400000 --duration 6` | Entries/s, beside 20,000 files/s | 200,000 | 297,000 (288,000) |
| `deep-totals --duration 3` | Totals exact after quiet, at depth 32 | 1 s | 97 (178) ms |
| `revoke-storm --duration 13` | Slowest of 3 chmods with 5,000 holders | 50 ms | 32 (36) ms |
| | Bystander p99 and p99.9 | | 3.2 (4.0) and 12.7 (14.8) ms |
| `stat-cold-single --duration 2 --preload 50000` | Uncached stat p50 | 0.4 ms | 0.37 (0.40) ms |
| `hot-directory --preload 100000 --rate 130000 --duration 4` | Files/s at saturation | | 77,200 (75,600) |
| | The same beside one more thread that reads the directory's totals in a closed loop | 90% of that | 79,200 (76,400) |
| `hot-directory --duration 16`, with SIGKILL of one of the directory's servers and its restart 5 s later | Longest create | 2 s | 0.62 (0.80) s |
| | Longest operation | 3 s | 1.56 (1.57) s |
| `hot-directory-steady --rate 35000`, one run | Last minute against the first | 90% | 100%, with a job p99 of 141 ms |
| | Largest journal, after 1 and 10 minutes | Flat | 161 and 161 MiB |
| | Resident memory of the largest server, after 3 and 10 minutes; of the smallest | Flat | 595 and 634 MiB; **328 and 479 MiB**, below its budgets |
| `fieldlock-cached-stat`, one run on commit 105492a | Cached stats/s of 1 and 16 threads, by handle | 10 million | 12.8 and 185 million |
| | By a path of depth 6 | 2 million | 6.4 and 104 million; 2.5 and 40 in alternating directories |

At its own rate of 50,000, `hot-directory-steady` overloads this machine, because its cleaner adds as many unlinks. One run fell to
43,000 files/s, and was stopped after 3 minutes. `revoke-storm-wide` has [one run](revoke-storms.md), with a bystander p99 of
21 ms against 6.5 on the idle cluster, which misses the limit of 3 times.

## Roofline

What one published file of `hot-directory` costs, with its two stats, summed over 16 servers and the generator on one
virtual machine with 32 cores and one disk. The figures are from one run at 50,000 files/s, while the host's disk was slow:

```
scripts/measure-costs 50000 30
```

| Resource | For each file | Hardware limit | Files/s at that limit (a projection) |
|---|---|---|---|
| CPU, all threads | 481 µs; 264 at saturation, where batches are larger | 32 cores | 120,000 |
| Event loops of the servers | 299 µs, with their polling | One core each; those of the hot directory's 8 servers fill first | 74,000 to 92,000, as measured |
| Client I/O threads | 106 µs | 6 threads, which are also full at saturation | |
| Checkpoints and compaction | 34 and 13 µs | Background threads | |
| Journal threads | 25 µs | | |
| System calls | 37, with those of polling | A send costs about 11 µs with the wake-up of its receiver | |
| Client calls | 4.2 | | |
| Frames from servers | 5.0 to servers, 2.9 to clients | Fewer for each file as the load grows | |
| Network bytes | 3,730 between servers, 178 to clients | Loopback; a server sends about 1/8 of it | 2.7 million at 10 Gbit/s |
| Journal syncs | 0.09; 0.2 with a fast disk | The disk runs one flush at a time, 2,000 to 6,000 a second, and is about 85% utilized; batches grow instead | |
| Journal bytes | 3,290, or 219 a copy with padding | 610 MB/s with syncs of 32 KiB, shared with the next row | 115,000 |
| Store bytes written | 860 by checkpoints, 400 by compaction, 690 for new journal segments | | |
| Round trips | 3 for a create or a size, 5 for a rename across shards, 2 for an uncached stat | 0.1 ms each on idle loopback, and 0.2 to 0.7 ms for each commit's sync | |

**CPU limits the throughput.** A hot loop spends about 33% of its time in the kernel's TCP path, 8% in TLS, 7% in store lookups,
and at most 6% in any one file of its own code. The other 8 loops, which have the sessions, spend 60% on TCP and TLS. Each
server has one thread for its protocol logic, so a machine with more cores for each server does not use them all.

**Hops and the shared disk limit the latency.** A create passes 8 iterations of event loops, of about 0.3 ms each, and waits
about 1.6 ms for the previous and its own journal sync. Its p99 follows the disk's: a flush has a p99 of 1 ms on a quiet host, and
of 2 to 7 ms when the host takes cores.

[The journal](session-balancing.md) has the measurements, and [the stages of a commit](thread-placement.md).

## Overload

These figures are from three runs with `DURATION=5` on a 32-core virtual machine, whose host took CPU time from it in two
of them. The generator passes up to about 2 million calls/s to the library, and keeps the rest in its own backlog.

| Figure | Median | Worst | Target |
|---|---|---|---|
| Peak, creates/s | 207,000 | 199,000 | |
| Goodput, against the run's peak | 73% | 62% | 70%: **missed in one run** |
| p99 of a light user in other directories | 13.2 ms | 17.8 ms | |
| The same, against the run's calm p99 of 1.7 to 3.3 ms | 5.8 times | 6.0 times | 3 times: **missed** |
| p99 of a light user in the flooded directory | 13.8 ms | 21.0 ms | |
| The same, against the run's calm p99 of 1.9 to 4.6 ms | 4.6 times | 4.9 times | 3 times: **missed** |

Light users are not protected until the flood is marked. In one onset, 68 of their about 2,400 calls reached the timeout of 100 ms.
None did afterwards.

With 40,000 sessions on 16 local servers, their resident memory had grown by
26 KB per session when the last had connected, which includes 100,000 preloaded files.

Reconnecting 40,000 sessions: The target is 15 s, which is met on separate machines. With 16 servers and 9 I/O threads of generators on one 32-core machine,
at 20,000 files/s, 35,600 sessions were back after 15.4 s and all after 20.8 s (one run).

## Rolling upgrade

Four servers on one 32-core machine went to another build and back, under
`fieldlock-bench --workload workloads/hot-directory.toml --rate 2000 --preload 20000 --sessions 64 --warmup 0`.
Other work saturated the machine (load average 50 to 90), and the waits include its delays.

| Mode | Both upgrades | Failed calls | Violations | Longest wait of a call |
|---|---|---|---|---|
| Default, which drains | 96 s | 0 | 0 | 1.1 s |
| `--no-drain` | 15 s | 0 | 0 | 4.9 s |

In one more run of each mode, at a load average of 100 to 140, the cluster fell behind the offered rate before the upgrade
began. Calls then waited up to 37 s with a drain and 34 s without. None failed, and there was no violation.

## Fault tests

On commit 5ced838, seeds 1 to 100,000 made 102.5 million calls: 99,817 passed, 183 were undecided and none failed.
That took 7 minutes on four 8-core machines.

On commit 5ced838, eight campaigns with `--servers 16 --duration 450` ran on separate 8-core machines, an hour in all.
They injected 1,736 faults, 176 of them changes of membership, and checked 7.0 million calls. 55 rounds passed, 3 rounds
of `conflicts` were undecided, and none failed.

The figures are from single full-size runs, unless several are given. The 32-core virtual machine had one disk, and other
work kept its load average between 20 and 90.

| Test | Figure | Target | Measured |
|---|---|---|---|
| `LeaseExpiryTest` | chmod with a paused holder | at most 1,700 ms | 1,510 ms |
| `WithinLeaseTest` | create and `set_xattr` meanwhile | no wait | 8 ms each |
| `RevokeStormTest` | chmod with 5,002 holders: 100 paused, 100 cut off, 2 that renew but never release | at most 1,700 ms | 1,527 and 1,548 ms in two runs |
| | The longest create in that directory meanwhile | no wait | 15 and 62 ms |
| | The same chmod if the authority crashes | never early | 1,534 ms; 182 ms after the expiry of those 2 |
| `GatherCrashTest` | A read of the count, after a crash inside its gather | within bounds | 454 to 513 ms |
| | From quiet until exact totals | at most 5 s | 53 ms |
| `CrashUnderLoadTest` | The longest wait when 7 servers lose their disks, at 10,000 jobs/s (idle machine) | at most 3 s | 2.1 s |
| | Until those 7 are up again (idle machine) | | 10.6 s |
| | Until all are up after SIGKILL of all 16, at 10,000 jobs/s | | 3.1 s |
| `RecoveryTest` | From `declare-lost` until service | | 234 ms |

A wait counts from a job's scheduled arrival, so it includes the queue in the generator when the machine is overloaded.
