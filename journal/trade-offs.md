# Trade-offs

The evidence for the main design choices and defaults. **These are comparisons of prototypes of release 0.1.0**, so compare within a table, and
take absolute figures from [performance.md](../docs/performance.md).

Both sides alternated on one virtual machine with 32 AMD EPYC cores and one disk, with 16 servers unless stated. Other work used 2 to 20
cores. Each figure is the median of three runs, with the worst in parentheses. Latencies are in
ms. No run had a violation.

```
fieldlock cluster start --directory DIR --servers 16
fieldlock-bench --config DIR/client.toml --workload workloads/NAME.toml OPTIONS
```

| Load | `NAME` and `OPTIONS` |
|---|---|
| Mixed | `mixed-fields --duration 6` |
| Mixed, peak | `mixed-fields --rate 40000 --duration 3 --warmup 1` |
| Hot | `hot-directory --rate 25000 --duration 6 --preload 200000` |
| Hot, saturated | `hot-directory --rate 100000 --duration 3 --preload 200000`, without the first second |
| Create | `create-only --rate 50000 --duration 6 --preload 0` |
| Create, saturated | `create-only --rate 600000 --duration 3 --preload 0`, without the first second |
| Crash | `hot-directory --rate 10000 --duration 9 --preload 200000` on 5 servers, with SIGKILL of the most loaded after 2 s |

Commit `23b9ec5` has the rejected designs, each behind an environment variable of both commands. CPU time and disk
bytes are from `/proc`; frames and revokes from `fieldlock cluster status --counters`.

## One lock per field group, or per inode

In the mixed load, 5,000 writes a second change the sizes and xattrs of 1,000 popular files, while 64 sessions read their
ownership 200,000 times a second.

| Load | Figure | Per group (chosen) | `FIELDLOCK_LOCK_GRANULARITY=inode` |
|---|---|---|---|
| Mixed | Cache hits of ownership reads | 99.2% (99.2%) | 7.1% (7.0%) |
| | Ownership read p50 | 0.16 (0.16) | 1.5 (1.6) |
| | Ownership read p99 | 0.38 (0.49) | 5.8 (17) |
| | Write p50 | 2.5 (3.2) | 4.1 (4.6) |
| | Write p99 | 8.5 (11) | 8.9 (35) |
| | Revokes/s | 1,120 (1,160) | 23,700 (24,000) |
| | Server cores | 9.0 (9.7) | 13.9 (14.1) |
| Mixed, peak | Ownership reads/s, of 1.6 million offered | 1.61 (1.57) million | 0.41 (0.39) million |
| Hot | Cache hits of stats | 16.6% (16.4%) | 15.5% (15.4%) |
| | Revokes/s | 10,700 (11,400) | 22,300 (22,500) |
| | Job p99 | 46 (53) | 38 (55) |
| 3 servers, `batch` | `set_size` while a paused client caches the ownership | 3.2 (5.8) | 1,484 (2,292) |
| | `set_size` while another client locks `xattr` | 2.8 (6.3) | 1,522 (1,523) |

Separate locks pay where readers and writers use different groups. They gain no speed in the hot load, whose readers ask
for all groups. Both columns keep the scatter lock of a directory's statistics. If a create takes its directory's one lock
instead (`inode_and_dirstat`), `create-only --rate 20000 --duration 3 --preload 0 --sessions 10` completes 203 (197)
creates a second.

## Forwarding, or direct routing of mutations

| Load | Figure | Through the session server (chosen) | `FIELDLOCK_DIRECT_ROUTING=1` |
|---|---|---|---|
| Hot | create p50 | 5.6 (6.1) | 6.7 (8.9) |
| | Job p99 in a median second | 40 (44) | 45 (61) |
| | Job p99, with the first second's connects | 46 (53) | 455 (638) |
| | Server CPU per file, µs | 676 (683) | 662 (691) |
| | Client I/O CPU per file, µs | 164 (167) | 180 (195) |
| | Frames between servers per file | 10.1 (10.7) | 7.2 (7.9) |
| | Client connections | 269 | 1,985 |
| Create | create p50 | 3.9 (4.4) | 3.7 (5.2) |
| | Server CPU per create, µs | 261 (285) | 231 (239) |
| | Frames between servers per create | 3.9 (3.9) | 2.9 (3.7) |
| Hot, saturated | Files/s | 54,400 (50,600) | 29,400 (28,400) |
| Create, saturated | Creates/s | 372,000 (355,000) | 200,000 (130,000) |

Direct routing saves up to 12% of the servers' CPU at moderate load. It loses the batching across sessions, which
matters at saturation. The generator's six I/O threads were nearly full in both saturated columns, so clients on separate
machines would narrow that gap.

## Deferred or eager apply

Five servers run `hot-directory --rate 10000 --duration 20 --preload 200000`. Costs are for all 5 copies.

| Figure | At checkpoints (chosen) | `FIELDLOCK_EAGER_APPLY=1` |
|---|---|---|
| CPU of the store's threads per file, µs | 24 (25) | 319 (322) |
| Bytes that the store writes per file | 420 (442) | 709 (716) |
| Job p99 | 27 (105) | 27 (66) |
| Longest create in the crash load | 574 (613) | 682 (735) |
| Longest call in the crash load | 1,535 (1,540) | 1,533 (1,542) |

Eager apply does not shorten a failover, which waits for timeouts and not for the replay of the log.

## Lease length

| Figure | `--lease-ms 500` | 1500 (default) | 5000 |
|---|---|---|---|
| Longest create in the crash load | 549 (594) | 574 (613) | 1,628 (1,644) |
| Longest call in the crash load | 595 (636) | 1,535 (1,540) | 5,088 (5,090) |
| chmod while a holder is paused, 3 servers | 492 (495) | 1,498 (1,503) | 5,040 (5,042) |
| Frames/s to 2,000 idle `batch` sessions with grants, 3 servers | 15,985 (16,022) | 5,336 (5,346) | 1,601 (1,602) |
| Cores of those servers | 1.09 (1.43) | 0.82 (0.87) | 0.40 (0.44) |

Creates wait for the election, which is no faster below the default. Writes to keys that may be cached wait one lease.
A session renews four times per lease while it has calls or reads its cache, and otherwise a third as often as the idle sessions of this table did.

## Failure tolerance

| Load | Figure | `--failure-tolerance 1` | 2 | 7 (default) |
|---|---|---|---|---|
| Hot | create p50 | 3.5 (4.8) | 3.8 (5.7) | 5.6 (6.1) |
| | Job p99 | 32 (39) | 41 (178) | 46 (53) |
| | Server CPU per file, µs | 565 (595) | 594 (594) | 676 (683) |
| | Bytes between servers per file | 1,500 (1,520) | 2,090 (2,100) | 4,660 (4,960) |
| | Journal and store bytes per file | 2,230 and 255 | 2,730 and 499 | 4,750 and 1,310 |
| Hot, saturated | Files/s | 60,700 (55,600) | 57,000 (52,000) | 54,400 (50,600) |
| Create, saturated | Creates/s | 416,000 (335,000) | 376,000 (332,000) | 372,000 (355,000) |

Fifteen copies instead of three cost 2 ms per commit, three times the network traffic and five times the stored bytes,
but only about 10% of the saturation rate.

## Renames

Half of the hot load's jobs end with a rename. The second column replaces them with the other job.

| Load | Figure | With renames | Without |
|---|---|---|---|
| Hot | create p50 | 5.6 (6.1) | 4.1 (6.8) |
| | Job p99 | 46 (53) | 19 (44) |
| | Server CPU per file, µs | 676 (683) | 624 (639) |
| Hot, saturated | Files/s | 54,400 (50,600) | 95,300 (87,700) |

These figures are for renames that wait for two commits, with a p50 of 9.8 (10.6) ms. That is why a rename between shards
[commits in one round](../docs/design/transactions.md). Only 0.4% of them meet a conflict.

The journal has all runs: [locks](lock-granularity.md), [routing](direct-routing.md),
[apply](apply-path.md), [leases and copies](lease-and-copies.md) and
[renames](rename-cost.md).
