# The default lease and the default number of copies

Both are options of `fieldlock cluster start`, so no code was written. The commands are in `trade-offs.md`, and
`lock-granularity.md` describes the build. Cells have three runs in ascending order.

## Lease length

| Figure | 500 ms | 1,500 ms | 5,000 ms |
|---|---|---|---|
| Longest create after SIGKILL, ms | 547, 549, 594 | 563, 574, 613 | 1,611, 1,628, 1,644 |
| Longest chmod after SIGKILL, ms | 518, 532, 579 | 1,523, 1,523, 1,526 | 5,064, 5,073, 5,079 |
| chmod with a paused holder, ms | 486, 492, 495 | 1,497, 1,498, 1,503 | 5,035, 5,040, 5,042 |
| Frames/s to 2,000 idle sessions | 10,612, 15,985, 16,022 | 5,333, 5,336, 5,346 | 1,601, 1,601, 1,602 |
| Frames/s between 3 idle servers | 346, 354, 355 | 115, 120, 135 | 118, 123, 126 |

The default stays at 1,500 ms.

- 500 ms triples the renewals and heartbeats, and does not speed up the election, whose timeout has a floor of 400 ms. As a
  projection, 40,000 sessions would send 320,000 renewals a second instead of 107,000, more than the main job's mutations.
  It suits a site with few sessions that cares about the wait behind a paused client.
- 5,000 ms saves 70% of the renewals, but triples every wait, the election's included.

The first attempt used `gather-crash` on 16 servers, once for each lease. The longest calls took 528, 1,539 and 1,471 ms: the
last run waited only for the election. That workload has few readers, so the killed server probably held no replica of the
shards that it led. In `hot-directory` every server holds replicas of every hot shard, and each run waited one lease.

## Copies

| Load | Figure | 3 copies | 5 copies | 15 copies |
|---|---|---|---|---|
| Hot | create p99, ms | 9.1, 11.5, 15.8 | 12.3, 17.3, 67.6 | 15.9, 16.5, 18.4 |
| | rename p50, ms | 5.9, 6.0, 8.4 | 6.6, 6.6, 10.1 | 9.3, 9.8, 10.6 |
| | CPU of the store's threads per file, us | 16, 18, 19 | 30, 31, 32 | 73, 82, 88 |
| Hot, saturated | Files/s | 55,600, 60,661, 71,468 | 51,981, 57,033, 64,717 | 50,610, 54,435, 63,664 |
| Create, saturated | Creates/s, thousands | 335, 416, 420 | 332, 376, 377 | 355, 372, 409 |
| | Server CPU per create, us | 40, 41, 48 | 48, 49, 51 | 50, 55, 55 |
| | Bytes between servers per create | 221, 222, 259 | 295, 319, 336 | 747, 765, 832 |

The saturation rates overlap. A follower only journals an entry and coalesces it later, so the copies add little to the event
loops of the authorities, which set the limit together with the generator. The default stays at the largest minority, which
the durability promise needs.
