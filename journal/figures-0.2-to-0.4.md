# The figures of releases 0.2.0 to 0.4.1

This was the page on performance of release 0.4.1. "This release" is the commit that a section names. [performance.md](../docs/performance.md) has the current figures.

The main job, `hot-directory`, publishes files into a directory of 2 million, beside readers, admins and quota checks. A rate is
**within the limits** if 99% of the offered jobs complete and every latency limit holds. A target is met only if three of three runs meet it.

Only [one section](#this-release) is of this release. All other figures, except those of faults, are of release 0.2.0 or earlier. There, the main job meets its targets on both setups, within the limits and at saturation, but has missed the limits on slower or busier hosts. **These targets are missed**: `many-sessions`,
`hot-directory-steady`, TCP segments, cores at a low rate, 4 shard loops against 1, goodput at twice the capacity, and other users' p99 under a flood.

## Method

All rates and latencies are of release builds with default settings: 15 copies, TLS and `fdatasync`. Each section names its commit.
"0.1.0" is the servers of commit ef3157b under the same generator and workloads, in alternating runs. Each run has a
new cluster and a new seed. No run had a violation.

A figure is the median of three runs, with the worst in parentheses, unless stated. Latencies are in ms, and count from the scheduled arrival.
**Bold** marks a target or limit that any run missed. [benchmarks.md](../tools/bench/README.md) describes the workloads and their checks.

| Setup | Hardware |
|---|---|
| Separate machines | 16 servers of 8 cores, and 24 generators of 4. They are virtual machines on shared hosts, whose speeds can differ by a factor of 2. Their traffic passes through user-space tunnels, whose delay grows with the packet rate |
| One machine | 16 servers and the generator on one virtual machine with 32 AMD EPYC cores and one disk. It runs nothing else, but its host is shared |

## This release

These are commit 22cc3d1 and release 0.2.0, in alternating runs on one machine. The first three rows come from `RUNS=1 scripts/measure-headline hot-directory:220000:8 hot-directory:50000:10`. For the others, a mount of
3 servers has its data directory on the local disk. For 5 s, each of 16 processes creates a file, writes 4 KiB, closes it and renames it.

| Measurement | This release | 0.2.0 |
|---|---|---|
| Files/s with 220,000 offered, beyond the limits | 112,829 (105,981) | 120,850 (107,874) |
| Job p99 of the median second, at 50,000 files/s | 17.4 (18.6) | 16.8 (84.4) |
| Job p99 of the worst second | 60.0 (76.6) | 64.5 (122) |
| One mount, a directory for each process, files/s | 1,363 (1,162) | 1,742 (1,509) |
| One mount, one directory, files/s | 212 (162) | 372 (362) |
| One file of 256 MiB in writes of 1 MiB, with `fsync`, MiB/s | 796 (760) | 1,224 (1,224) |

The limits at 50,000 files/s were last checked on release 0.4.0 (ce93c27), which held them in every run. Its create p99 was 7.4 (8.3) against 6.8 (9.2), and its directory stat p99 16.5 (18.2) against 7.1 (7.6).

## Separate machines

These runs are of commit 30aff5a, on three sets of machines. Every machine runs [this command](../tools/bench/README.md#series-on-separate-machines);
the tables give the flags of the other runs.

```
scripts/measure-cluster --servers HOST,... --generators HOST,... --index I --output-directory DIR \
    --defaults='--sessions 2000 --warmup 3 --io-threads 1 --rate RATE' 'tail --echo 5' first second third
```

The target of 100,000 files/s within the limits is met. Each call's limit grows by 3 [network tails](../tools/bench/README.md#network-tail) of at
most 25 ms, and the job's by 8, so a create's limit is 85 ms there. The aim of 150,000 has only two runs, of 20 s.

| Offered files/s | Limit, before tails | 50,000 for 60 s | 100,000 for 60 s | 150,000 for 20 s |
|---|---|---|---|---|
| Network tail | | 14.8 | 25; measured 79 | 25; measured 118 |
| Runs within all limits | | 3 of 3 | 3 of 3 | 2 of 2 |
| Completed files/s | 99% | 50,013 (49,957) | 100,085 (99,998) | 149,962; 150,063 |
| create p50 | | 18.0 (19.0) | 29.4 (32.4) | 37.7; 36.7 |
| create p99 | 10 | 33.3 (34.3) | 53.5 (58.5) | 68.2; 64.7 |
| create p99.9 | | 46.4 (48.2) | 85.5 (89.7) | 89.7; 86.0 |
| Job p50 | | 45.6 (48.2) | 73.9 (81.3) | 94.9; 91.8 |
| Job p99 | 40 | 87.0 (91.2) | 139 (151) | 177; 170 |
| Uncached stat p99 | 10 | 27.5 (27.8) | 47.2 (50.3) | 73.4; 63.4 |
| Cached stat p99 | | 1.2 (1.5) | 1.5 (1.6) | 3.7; 2.4 |
| Admins' slowest operation, p99 | 50 | 57.7 (76.5) | 99.6 (105) | 114; 110 |
| Directory statistics p99 | 50 | 44.0 (49.8) | 68.7 (69.7) | 87.6; 86.0 |
| Recursive totals p99 | 50 | 23.5 (32.1) | 37.0 (41.7) | 54.3; 47.4 |
| Bystanders' slowest operation, p99 | 20 | 35.1 (35.1) | 55.3 (56.9) | 75.0; 65.8 |
| Idle round trip | | 6.7 (7.4) | 6.1 (7.9) | 6.3; 6.0 |
| Grants revoked per directory chmod | | 148 (150) | 196 (200) | 198; 180 |

Other sets of machines had tails of 21 to 32 ms at 100,000 files/s; the three runs would also hold their limits with 21. **A slow leader breaks the limits.** On
commit 61f73f4, while the hosts took 2 to 8 of the servers' 128 cores, [4 of 5 runs of 20 s](large-runs.md#100-million-files-on-each-server) at that rate held
them. The other had an admins' p99 of **126.9** against 125.

![Latency of hot-directory against the offered rate](../docs/hot-directory-latency.svg)

The plot's other rates are runs of 8 s with 200,000 preloaded files, on a second set of machines.

```
scripts/plot-latency --reports docs/hot-directory-latency.jsonl --output docs/hot-directory-latency.svg \
    --title 'hot-directory on separate machines'
```

| With `--preload 200000 --duration 8` | Target | This release | 0.1.0 |
|---|---|---|---|
| Files/s at saturation, with `--io-threads 2` | 150,000 | 293,690 (279,633), of 300,000 offered | 103,676 (102,404), of 150,000 |
| The readers' jobs that completed in those runs | | 91% (85%) | 60% (41%) |
| Runs within all limits at 50,000 files/s, with a tail of 11.3 | | 3 of 3 | 0 of 3 |
| create p50 at that rate | | 17.7 (23.2) | 38.0 (51.9) |
| create p99 | 43.8 | 30.8 (43.0) | 152 (153) |
| TCP segments at the servers' machines for each file | 22 | **33.7 (34.8)** | 46.6 (48.2) |
| Of those, on Fieldlock's sockets | | 9.3 (9.8) | 17.7 (18.1) |

The other segments are the tunnels' own. The count on Fieldlock's sockets omits connections that closed when a session moved.

| The directory's authority fails at 100,000 files/s: `--duration 10 --crash-at 3 --crash-by gather.request_received` | Target | Killed | Silent: `--crash-signal STOP` |
|---|---|---|---|
| Longest create | 1,500 | 765 (811) | 1,037 (1,081) |
| Longest call of any kind; none failed | 2,500 | 1,641 (1,646) | 1,619 (1,684) |

| `--workload` | Target | Measured |
|---|---|---|
| `many-sessions`, `--sessions 40000 --rate 50000 --preload 200000 --duration 20`, on 61f73f4 | 50,000 files/s within the limits | 49,975 (49,923), with a **create p99 of 102 (141)** against a limit of 85 |
| `stat-cold` with `workers = 256`, `--sessions 192 --preload 1000000 --duration 10` | 2 million stats/s | 2.55 (2.52) million |
| `create-only`, `--rate 400000 --duration 10` | 400,000 creates/s within the limit | 400,068 (399,784), with a p99 of 68.2 (71.3) against 85 |
| `create-only` with 3 copies and `workers = 200`, `--init-flag=--failure-tolerance=1 --rate 1000000 --sessions 480 --preload 0 --duration 6` | 1 million within the limit | 1,001,178 (1,000,192), with a p99 of 63.4 (79.7) against 85 |

All have `--io-threads 2`, and the tail of `create-only` is that of 400,000 calls/s, which exceeded 25 ms. With 2,000 sessions of 20 workers, one run of
an earlier build at 1 million creates/s had a **p99 of 889**. In `many-sessions`, 7% of the creates
[wait for their session's previous job](large-runs.md#the-cause).

### Large runs

These are of commit 61f73f4, with [these commands](../tools/bench/README.md#large-runs). [The journal](large-runs.md) lists every run.

| Run | Figure | Target | Measured |
|---|---|---|---|
| 40,000 sessions at 50,000 files/s, once: a chmod under 6,000 holders, some paused; a crash of the directory's authority; a power loss of all servers, 7 of which return empty | Calls that passed the history checker | All | All 12,088,584; none failed |
| | Until all sessions had reconnected | 15 s | 5.5 s |
| The main job at saturation, with 100 million files on each server, while all compact | Files/s against an empty cluster's median of five | 85% | 246,263 (240,060) against 276,893: 89% (87%) |

The second margin is within the runs' spread, and those stores fit in the servers' page cache.

## One machine

These runs are of commit 14f6f1b. `scripts/measure-headline hot-directory:RATE:SECONDS`
runs each column, without a warm-up. The first has `PRELOAD=100000`. The target of 70,000 files/s within the limits is met.

| Offered files/s | Limit | 500 for 10 s | 70,000 for 60 s |
|---|---|---|---|
| Runs within all limits | | 3 of 3 | 3 of 3 |
| Completed files/s | 99% | 503 (497) | 70,003 (70,003) |
| create p50 | | 1.9 (2.2) | 3.2 (3.8) |
| create p99 | 10 | 5.7 (7.6) | 5.3 (7.5) |
| Job p99 | 40 | 12.8 (17.4) | 13.0 (18.1) |
| Uncached stat p99 | 10 | 2.1 (2.6) | 2.9 (4.0) |
| Cached stat p99 | | Under 0.01 | 0.32 (0.42) |
| Admins' slowest operation, p99 | 50 | 12.9 (14.0) | 6.8 (9.8) |
| Directory statistics p99 | 50 | 4.1 (5.7) | 4.4 (6.1) |
| Recursive totals p99 | 50 | 2.7 (3.4) | 2.4 (3.8) |
| Bystanders' calls, p99 | 20 | 4.8 (7.2) | 4.8 (6.7) |
| Idle round trip | | 0.26 (0.38) | 0.24 (0.27) |
| Grants revoked per directory chmod | | 56 (56) | 41 (41) |
| Cores in use | | 9.0 (9.5) | 19.7 (22.3) |
| Cores taken by the host | | 1.05 (1.69) | 0.02 (0.21) |

**That result depends on the host.** On [a slower one](one-machine-capacity.md#listings-and-slower-hosts), slightly earlier commits held the limits
in 1 of 5 runs, with a create p99 of 8.2 to 14.7.

| Figure | Target | This release | 0.1.0 |
|---|---|---|---|
| Files/s at saturation | 120,000 | 174,303 (165,979) | 122,141 (111,241) |
| The same with `TEMPORARY_NAMES=random`, on commit cf4e8a2 and a slower host, with 150,000 and 110,000 offered. The runs of 0.1.0 followed the others | A gain | 114,398 (111,480) | 87,566 (85,570) |
| Cores beside the generator's, at 500 files/s | 4 | **5.0 (5.6)** | 13.8 (14.1) |

Saturation is measured for 8 s, with 220,000 files/s offered to this release and 130,000 to 0.1.0. The cores are from the kernel's tick samples; the threads'
`schedstat` [shows more](one-machine-capacity.md#cores-at-500-filess).
With 2 cores for each server, a server has [one event loop](../docs/design/threads.md#loop-counts), as in 0.1.0.

### Other workloads

The table lists every run. A `WORKLOAD:RATE:SECONDS` is an argument of `scripts/measure-headline`. The last two workloads ran on commit cf4e8a2.

| Run | Figure | Target | Runs |
|---|---|---|---|
| `hot-directory-steady:50000:600`. Two cores compiled during part of the first run | Files/s | 50,000 within the limits | **50,013; 49,994; 50,008** |
| | create p99 | 10 | **14.4; 13.4; 18.9** |
| | Job p99 | 40 | 35.7; 32.9; **45.1** |
| | Cores taken by the host | | 0.20; 0.22; 0.73 |
| `replace-storm:25000:10`, instead of the workload's 60 s | Replacements/s, with all limits held | 3,000 | 4,326; 4,468; 4,559 |
| | create p99 | 10 | 6.3; 5.2; 5.6 |
| `hot-directory-burst:50000:12` | From the end of the burst until the limits hold | 1 s | 0; 0; 0 |
| | create p99, burst included | | 119; 93; 19 |

## Single operations

`scripts/measure-operations FIGURE` [measures these](../tools/bench/README.md#single-operations) on one machine. The table lists every run. They are of commit 5aa5aa2,
**beside other work at a load average of 13 to 126**.

| Figure | What | Target | Runs |
|---|---|---|---|
| `cold-tree` | Round trips for a call on an uncached path | 1 | 1.00; 1.00; 1.00 |
| | Journaled totals reports for each change | 1 | 0.66; 0.67; 0.67 |
| `mkdir` | p50 of a mkdir among 300 siblings, in creates | | 1.3; 1.5; 1.5 |
| | That of the first create in the new directory | | 1.1; 1.3; 1.2 |
| `one-stem` | Creates/s after 2 million names with one stem, against `create-only` | 80% | 93%; 97%; 113% |
| `cached-stat` | Million stats/s of one thread, by handle | 10 | 13.7; 10.2; **9.1** |
| | By path | 2 | 6.6; 5.4; 4.8 |
| `uncached-stat` | p50 | 0.6 | 0.44; 0.47; 0.48 |
| `revoke` | Slowest chmod with 5,000 holders | 50 | 31.4; 45.8; 27.9 |
| `paused-revoke` | A chmod while 2,500 of them are paused | A lease plus 200: 1,700 | 1,521; 1,522; 1,534 |
| `rename-storm` | Longest wait | 2,000 | 645; 648; 696 |
| `deep-totals` | Longest lag of the totals at depth 32 | 1,000 | 234; 284; 253 |
| `disk` | Store bytes for each file and copy | 80 | 59; 61; 60 |

The names of one stem spread over all 16 servers, and those of `create-only` over 8. They are created several times slower during the 4 s in which they spread.

[sizing.md](../docs/guide/sizing.md#memory) has the measured memory of a server, which its configuration bounds.

## Overload and loops

These runs are on one machine, with commit 14f6f1b; those under `taskset` are of 72db8fb. The table lists every run. [overload.md](../docs/design/overload.md#measuring-overload) describes the scenarios.

| Command | Figure | Target | Runs |
|---|---|---|---|
| `DURATION=5 scripts/measure-overload tenfold sustained revokes` | Peak, creates/s | | 350,575; 384,920; 353,861 |
| | Goodput after 60 s at twice that | 85% | 102%; **81%**; 87% |
| | Goodput at ten times that | 85% | 91%; 85%; 90% |
| | Bystanders' p99 then; calm, it is 1.6 | | 5.8; 6.2; 4.5 |
| | That against calm | 3 times | **3.6; 3.8**; 2.8 |
| | The same in the flooded directory, whose calm p99 is 1.7 to 1.9 | 3 times | **3.3; 4.5**; 2.8 |
| | Bystanders' p99 in `revoke-storm-wide`, against calm. **Only two runs count**, because the second calm one was slow | 3 times | 8.9 against 6.6: 1.4; 24.8 against **93.3**; 8.7 against 3.6: 2.4 |
| `PRELOAD=100000 IO_THREADS=8 scripts/measure-loops 5:1 5:4` | Creates/s with 4 shard loops | | 1,419,304; 1,385,303; 1,351,609 |
| | With 1 | | 574,226; 584,458; 567,866 |
| | The ratio | 2.5 times | **2.47; 2.37; 2.38** |
| `overload-peak` for 2 s, on 3 servers under `taskset -c 0-2` | Creates/s with one core for each server | 0.1.0's | 173,656; **128,578**; 137,863 |
| | The same for 0.1.0 | | 124,871; 128,757; 126,610 |
| The same under `taskset -c 0-5` | With two cores | 0.1.0's | 256,548; 255,643; 299,134 |
| | The same for 0.1.0 | | 201,450; 177,714; 183,383 |

The flood's generator avoids the core of the disk's interrupts. [On that core too](send-pacing.md#where-a-light-user-waits), it adds about 3 ms to the bystanders' p99.

## Mounts

### The main job

In `hot-directory-mounts` the writers are 20 processes on each mount. Each run has a chmod of the directory every second, and then reads every new file back.
A rate counts if 99% of the offered jobs complete; latency has no limit.

```
scripts/measure-mounts 1:300:20
scripts/measure-cluster --servers HOST,... --generators HOST,... --index I --output-directory results \
    --defaults='--workload workloads/hot-directory-mounts.toml --mount-count 20 --sessions 2000 --rate 50000' \
    first 'crash --crash-at 20' third
```

| Mounts | Target | Offered files/s | Jobs completed | Files/s in the window | Job p99 | Commit |
|---|---|---|---|---|---|---|
| One, beside 16 servers, for 20 s | 250 | 300 | 100% | 303 (302) | 24 (28) | 14f6f1b |
| 2,000, on 100 machines of 4 cores, with 16 servers of 8, for 60 s | 50,000 | 50,000 | At least 99% | 49,376 (49,347) | 9,462 (10,670) | 0f8683e |

These commits overlapped the creates in a directory, and made 4 calls for a file where this release [makes 7](../docs/design/mount-creates.md). Its [rates](#this-release) are lower, and
have not been measured on these machines.

No run had a violation. In the second run on 2,000 mounts, the server with the most mutations was killed. The rate fell to 32,000 files/s for 2 s, and the backlog was gone after 7 s.
The median machine's job p50 was 118 to 139 ms. The p99 is that of [a few machines](mount-creates.md#2000-mounts) that fell behind.
Each machine kept its contents on its own disk, so these figures omit the cost of a shared data directory. The aims of 500 and 100,000 files/s have no full run.

### Scans and tools

`scripts/measure-scans` visits 100,000 uncached files through a new mount of 16 servers on one machine. The target for `ls -l` is 25 s, on an
otherwise idle machine. These are seconds.

| Other work on the 32 cores | Commit | `ls -l` | `du -a` | `find -size` | `rsync --list-only` |
|---|---|---|---|---|---|
| None | 14f6f1b | 10.2 (10.2) | | | |
| Tests on other clusters; one run of `du` and `find` | 0f8683e | 17.0 (18.5) | 10.1 | 7.7 | |
| A load average of 66 to 93 | 3205564 | **25.0 (37.6)** | 15.1 (34.5) | 16.1 (33.8) | 16.2 (16.4) |

`scripts/measure-tools` copies a conda environment of 9,940 entries from downloaded packages, and runs tools in it, which finds the client's cache warm.
Both clusters have 3 copies, and CephFS is the [durable one](../tools/bench/README.md#comparison-with-cephfs); by default it replies before its journal write.
These are seconds, from three alternating runs on commit 0f8683e, beside other work at a load average of 2 to 29.

| Command | Local ext4 | Fieldlock | `ceph-fuse` |
|---|---|---|---|
| `micromamba create` | 2.9 (3.7) | 93 (101) | 111 (160) |
| First import of NumPy and four other modules, which writes bytecode | 0.58 (0.62) | 3.5 (4.3) | 5.1 (5.2) |
| Second import | 0.18 (0.23) | 1.5 (1.5) | 1.5 (2.1) |
| `git status` | 0.03 (0.04) | 3.2 (4.8) | 5.0 (5.7) |
| `find` by size | 0.02 (0.02) | 2.5 (3.4) | 3.0 (3.1) |
| `du` | 0.03 (0.03) | 3.2 (5.4) | 5.3 (6.5) |
| `rsync` without changes | 0.14 (0.15) | 2.7 (3.2) | 5.3 (6.4) |
| `rm -r` | 0.30 (0.32) | 26 (39) | 48 (66) |

A mount is 6 to 130 times slower than the local disk here. Each change waits for its commit, and each path component costs two requests of the kernel.

## Faults

| Check | Size | Result |
|---|---|---|
| [Simulator](../docs/design/testing.md#simulator), `fieldlock-simulate --seeds 1..100000` | 100,000 seeds | On 29575d9, which has this release's simulated code, 99,979 passed and 20 were undecided. **One failed**, by [a follower that never catches up](bug-follower-repeats-snapshots.md) |
| [Fault campaign](../docs/design/fault-testing.md) | An hour, as 4 parallel campaigns on 5 and 16 servers: 1,575 faults and 5,207,323 calls | On 5da3077, which has this release's servers, 49 rounds passed and none failed. **5 were undecided**, all of `conflicts` |
| [Other checkers](independent-check.md#eighth-check), written by models that had written none of the code, and kept outside the project | 1,669,985 calls under 719 faults, also through mounts | On 22cc3d1, no acknowledged change was lost. They found a short read, which is fixed, and **one unexplained directory stat** |
| [An earlier one](independent-check.md#sixth-check), with power losses | 4,207,091 calls under 141 faults | No violation on 61f73f4. Calls resumed within 2.03 s of a cut link, against 3 s. After a partition they took 2.40 s, or 3.8 s behind a dead client's lock |

## Not measured

These targets have no measurement on this release, and so are not shown to be met.

| Figure | Target |
|---|---|
| A checked history of 1,000 machines under faults | No violation |
| `scale-out`: throughput per server among 256, against 16 | 60% |
| Files/s against durable CephFS; against the tag `baseline` | 20 times; none |

[The roofline](../docs/design/roofline.md) sets the cost of a file against the hardware. The journal has the figures of 0.1.0: for
[one machine](figures-0.1-one-machine.md), [separate machines](figures-0.1-separate-machines.md),
[single operations and mounts](figures-0.1-operations.md) and [storage](figures-0.1-storage.md).
