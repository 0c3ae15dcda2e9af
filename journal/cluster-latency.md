# Holding the limits on separate machines

## Problem

After [link-batching.md](link-batching.md), `hot-directory` held all limits in 1 of 3 runs, at 50,000 and at 100,000 files/s. The bystanders'
unlink failed most often, sessions never stopped moving, and `many-sessions` had a create p99 of 106 ms.

## Method

16 servers of 8 cores and 24 generators of 4, with `scripts/measure-cluster`. The figures of the runs that first found the five changes below were lost.
Each change was therefore turned off again by itself, with a temporary switch. Unless stated, a run lasts 6 s after a warm-up, with 200,000 preloaded
files. A pair is p50 / p99 in ms, and `;` separates runs. There were two sets of machines, and **the latency follows the cores that the hosts take**:
the same run at 50,000 files/s gave 15.9 / 26.9 with 0.03 stolen cores for each server, and 19.4 / 32.5 with 0.22. Counts of packets and redirects are much steadier.

## What each change gains alone

| Change | Load | Figure | Without | With |
|---|---|---|---|---|
| No grant at the first read of a name in a directory with recent unlinks (e244d5d) | 50,000 | The bystanders' unlink | 22.9 / 39.6 | 18.7 / 33.0 |
| | | Their create, in the same runs | 17.4 / 29.6 | 19.1 / 33.8 |
| Hot leaders with session loops keep their sessions (c292b92) | 100,000 | Redirects/s | 85 | 13 |
| | | create | 30.0 / 52.2 | 28.2 / 45.9 |
| | 50,000 | create | 17.3 / 31.6 | 19.4 / 32.5 |
| Redirects by the median server's latency, against none by latency (c292b92) | 50,000 | create | 16.4 / 29.6 | 15.9 / 26.9 |
| Shared result frames on a congested network (1eb356c) | 100,000 | Thousands of frames/s to clients | 228; 233; 234; 238 | 220; 219; 212; 214 |
| | | create p99 | 59; 53; 123; 102 | 46; 48; 105; 64 |
| Late renewals of an unused cache (b2d1a5a) | `many-sessions` | Segments for each file on Fieldlock's sockets | 14.5 | 11.1 |
| Delayed acknowledgements after idle time (dd759ed) | `many-sessions` | The same | 12.7; 13.2 | 11.1; 12.0 |
| | | create p99 | 100; 80 | 133; 72 |

The first change is the one that removes a miss. The unlink had waited for the recall of the grant that the job's own stat had just received; it now takes as
long as a create. The second ends most moves, but its effect on latency is within the noise, as is that of the last two. They stay for the packets that they
save. Shared frames won all four pairs. The three runs over 100 ms each had a server that lost 1.8 to 3.2 cores to its host.

## What did not help

Single runs on the first set, against 19.4 / 32.5 at 50,000 files/s and 28.2 / 45.9 at 100,000.

| Variant | Files/s | create | Also |
|---|---|---|---|
| 2 I/O threads in each generator | 50,000; 100,000 | 18.1 / 32.8; 29.6 / 54.3 | One thread is about half busy. Unlike [on one machine](one-machine-capacity.md), the generator is no limit |
| Rounds of a third of the round trip | 50,000 | 18.5 / 36.2 | 132,000 frames/s between servers instead of 80,000 |
| Real-time threads | 50,000 | 18.5 / 30.8 | |
| One session loop and one shard loop | 50,000 | 19.0 / 34.3 | |
| The library spaces frames by a whole round trip, from 2 calls on | 100,000 | 30.5 / 55.6 | 5% fewer segments |
| Polling every 0.6 ms from 2,000 events/s on | 100,000 | 33.8 / 56.9 | 7% fewer segments |

## What remains

[performance.md](figures-0.2-to-0.4.md#separate-machines) has the results. A third run at 150,000 files/s had not ended when the machines were released.

- **A slow leader.** Sessions leave a machine whose host takes its cores, but its hot shards stay. In the three runs above, its commits took 13 to 19 ms against a
  mean of 10, and it served an eighth of the directory. `move_slow_leaders` ([leader-balance.md](leader-balance.md)) was not tried on those machines.
- **`many-sessions`.** No thread of a server was much over 40% busy. A session has one worker and 1.25 Poisson arrivals a second, so with jobs of 50 to 80 ms, 6 to 10% of
  the creates first wait for their session's previous job. The create's p99 is thus about one call plus most of a job: 100 ms in a run whose `set_size` had 46.
  [Runs with even arrivals](large-runs.md#the-cause) later confirmed that cause. Only shorter calls can help, and a session with one call cannot share packets. Two short runs did count, with 72 and 80 ms,
  but only because a disturbed echo had raised their tail to the cap.
- **Segments.** Fieldlock's sockets have 9 for each file, and the machines count 34. An echo of the clients' calls alone counts 30 ([link-batching.md](link-batching.md)). At
  100,000 files/s the machines count 21.
- **1 million creates/s from 2,000 sessions of 20 workers** gave 44.6 / 889 in one run. 40,000 workers allow a mean of 40 ms, and the servers sent 276,000 frames/s to clients.
  480 sessions of 200 workers need under half of those frames, and have a p50 of 26 ms. Spacing the library's frames by more than 4 ms was not tried on this load.
