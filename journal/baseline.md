# Baseline

The tag `baseline` is commit 6d5d7cacad28: the first that has the tests of freshness, lease expiry and crashes on real
processes, and passes them. (One other test of its suite failed once, because it compared totals too early; 135ac97
corrects the test.)
It sustains 10,000 files/s with no violation, but not within the latency limits.

```
fieldlock cluster start --directory DIR
fieldlock-bench --config DIR/client.toml --workload workloads/hot-directory.toml --rate 10000 --duration 60
fieldlock-bench --config DIR/client.toml --workload workloads/hot-directory.toml --rate 50000 --duration 30
FIELDLOCK_FULL_SIZE=1 build/release/bin/promise_test
```

Each run had a new cluster and 2 million preloaded files, on an otherwise idle 32-core virtual machine. The two commits
alternated. No run had a violation.

| Figure, three runs | `baseline` | 51e2cde |
|---|---|---|
| Files/s at 10,000 offered | 10,007, 9,984, 10,001 | 9,973, 10,003, 9,997 |
| create p50, ms | 5.4, 4.0, 8.8 | 4.0, 10.4, 5.0 |
| create p99, ms | 43.8, 28.2, 35.9 | 29.6, 53.2, 28.4 |
| job p99, ms | 112.7, 51.4, 87.6 | 73.9, 143.7, 59.5 |
| Files/s at 50,000 offered | 28,019, 36,112, 33,283 | 38,147, 33,903, 35,999 |

The later commit's medians are inside the baseline's ranges, so this shows no gain. The changes that did gain are
earlier than the baseline; see [latency-tails.md](latency-tails.md). With 500,000 preloaded files, saturation was 45,000
to 46,000 files/s, so a larger store costs about a fifth; that has not been profiled.

On the baseline, a chmod behind a stopped client took 1,514 ms, and a create and a `set_xattr` meanwhile 2.1 and 1.3 ms.

## Later commits against the baseline

Each series alternated with the baseline on an otherwise idle 32-core virtual machine, a different one for each series.
Each run had a new cluster, a new seed and 2 million preloaded files. No run had a violation. 50,000 files/s were offered.

| Commit | Seconds, baseline / commit | Baseline's files/s | Commit's files/s | Commit's job p99, ms |
|---|---|---|---|---|
| ce6042b | 15 / 15 | 32,033, 38,863, 37,284 | 49,350, 49,766, 49,703 | 302, 759, 505 |
| c848c96 | 10 / 10 | 36,912, 31,865, 35,537 | 49,839, 49,903, 49,764 | 121, 113, 117 |
| 1e73da0 | 30 / 60 | 18,617, 36,441, 34,976 | 45,519, 48,545, 49,957 | 9,194, 2,600, 308 |
| 5124115 | 15 / 60 | 31,275, 40,053, 29,392 | 49,795, 49,355, 49,702 | 579, 3,188, 1,921 |

- ce6042b had stalls of 450 to 500 ms, which c848c96 no longer has.
- c848c96 showed a stall of about 50 ms in every second but the first: at 35,000 files/s the job p99 by second was 31,
  77, 82, 81, 79. It affects create, rename and stat far more than set_size. 816c092 removed a suspected priority
  inversion in the generator, but the stall remains: the create p99 at 30,000 was 19 to 47 ms afterwards. The directory's
  chmod has the same period and has not been excluded.
- Short runs hide a decline. On 5124115 a backlog grew in the last 10 s of all three runs of 60 s. It is not profiled.
- During the first round of 1e73da0 the host was overloaded: the virtual CPUs waited 1,318 s in all, against under 10 s
  in the other rounds. Even 5,000 files/s then missed the limits, so the figures need dedicated cores.
- The published rate is the first of 25,000, 20,000 and 15,000 that held the limits for 60 s; it was then repeated twice.
  The committed reports of the plot have only the fields that the documentation uses, rounded to two decimals.
- Busy cores by thread on c848c96 at 50,000 / 20,000 files/s: servers' loops 13.6 / 13.0, client I/O 5.3 / 3.6,
  checkpoints 3.8 / 2.4, journal syncs 1.5 / 1.7.

## CephFS

Its configuration was chosen from single runs of 8 s, in jobs/s. With 16 metadata servers the last load did not finish
within the trial's timeout. The rate with 8 still rose with the writers, at a job p99 of 6 s; more were not tried.

| Metadata servers | 16 mounts, 1,024 writers | 32 and 2,048 | 64 and 4,096 |
|---|---|---|---|
| 4 | 1,724 | 1,937 | |
| 8 | 2,223 | 2,660 | 3,058 |
| 16 | 3,348 | 3,032 | |

The comparison on 3cc9452 gave CephFS 3,091, 3,169 and 3,026, and Fieldlock 52,075, 56,161 and 51,893. Ceph's daemons
have normal priority, and keep running during Fieldlock's turns. Offering 80,000 files/s also offers 160,000 stats/s,
of which Fieldlock completed at least 132,000. With 65,000 offered it completed 63,368 on another machine, which would be
20.5 times CephFS's rate; that pair did not alternate, so it is not the published ratio.

## Runs on 105492a

These ran on the development machine, with nothing else running in it.

- CephFS: 2,672 (2,408) files/s against 51,783 (47,830), a ratio of 19.4. The earlier ratio was 16.8 with the same rate of
  ours, so the difference is CephFS's slower run, not a gain.
- 25,000 files/s for 60 s: one run held every limit with a create p50 of 3.1 ms. The next two had a p50 of 13.0 and 10.6 ms
  and a p99 of 201 and 31 ms. A busy host is a guess; it was not checked.
- 35,000 files/s for 9 s with 1 million files, one run each: create p99 9.6 ms, 10.5 without the tight loops and 13.9
  without the directory's chmod. The stall of 50 ms did not appear, so this does not tell what causes it.
- 50,000 files/s for 60 s, one run: 49,997 completed, with two backlogs of 4.4 and 1.8 s that drained again.
