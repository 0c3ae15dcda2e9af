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
