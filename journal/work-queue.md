# One work queue instead of flood marks and five pacers

## Problem

A light user's call waited in iterations that a heavy user kept long. [Flood marks](overload.md) shortened them by starving the server. On the
release before this change, one run of `scripts/measure-overload` with `DURATION=5` gave 52% of the peak, and p99s of 5.4 and 6.1 times calm.
Five mechanisms also each had a timer for spreading work over iterations: the backlog pacer, the recall queue, the revoke batches, `WorkSlicer`,
and bare sleeps of 1 µs.

## Design

[overload.md](../docs/design/overload.md#the-work-queue) has the rules. The slice follows the socket writes, so a hop waits for one slice and not two.
Admission windows stay, with one target: they are the only back pressure on clients, and they also cover session loops and the peer loop.

Removed: the marks in the library and the protocol, the second window with its five constants, the estimate of the unloaded latency, the target of
3 ms, the backlog pacer, and the timers of the recall queue and the revoke batches. The sweep of `ServerCache` still has its own timer.

## How long a slice is

Three servers on six cores; 2.4 million creates/s offered for 3 s, one run each, beside other work. The peak was 247,000.

| Budget of a slice | Goodput/s | Bystander p50 / p99, ms | Iterations/s |
|---|---|---|---|
| As long as its iteration | 225,000 | 42 / 100 | 140 to 200 |
| 0.3 of its iteration, and the library sends one call for each answer | 156,000 | 4.4 / 13.6 | 1,350 |

The first rule was a wrong guess. The authority is only a third of a create's work, and the rest follows in the next iteration, so slices grew to
their limit. A fixed small share would instead spend a loop with 15 peers on system calls. So the host measures its socket I/O, and calls extend the iteration to a
multiple K of that. The first version also kept one suspended coroutine for each queued request, whose frames were cold when they resumed. Requests now wait
in batches of 16, in front of the prefetcher; that gain was not measured alone.

An idle machine, 3 million/s offered, runs of 3 s. "Hold" sends one call for each answer while notices arrive. Calls started at once only up to 128 units here.

| Variant | Peak/s | Goodput/s | Bystander p99, ms |
|---|---|---|---|
| Flood marks, three runs | 387,000; 412,000; 361,000 | 252,000; 196,000; 241,000 | 22.9; 19.6; 15.0 |
| **K = 5** | 441,000; 432,000 | 201,000 | 9.2 |
| K = 5, hold | | 230,000; 235,000 | 13.2; 12.4 |
| K = 8, hold | | 217,000 | 22.5 |
| K = 3, budget 64, hold | | 217,000 | 7.1 |
| K = 1, budget 32, hold | | 163,000 | 5.6 |
| K = 5, hold, a target delay of 4 ms | | 194,000 | 12.5 |
| K = 5, hold, an output delay of 0.7 ms | | 230,000 | 14.4 |
| K = 5, 0.97 calls for each answer, results every 10 ms | | 239,000 | 10.2 |
| K = 5, hold, 700,000/s offered | | 250,000 | 14.0 |

K sets the latency, and hardly the goodput. Holding was not kept: it gained 15% here and lost 28% in the first series.

**No variant reached 85%.** [send-pacing.md](send-pacing.md) has the cause, and the values that replaced K = 5 and the 1,024 units below. The peak runs through the same slices, so they are not the loss. The flooded run differs by its
light users, whose calls force frames and entries, by the admission queues and refusals, and by the library's backlog of 5,120 calls for each session.
In a profile at 172,000/s, system calls were 17% of a loop, slices 26%, and the rest was flat.

## The main job

The same machine and builds, 16 servers, 100,000 preloaded files, 3 s.

| Figure | Before | Work queue |
|---|---|---|
| Files/s of 150,000 offered | 149,000; 142,000; 151,000 | 88,000 while the host withheld CPU time; 138,000; 133,000 with K = 10; 150,000 with hold |
| create p99 at 60,000 files/s, ms | 9.9 | 11.1 |
| `revokes`: bystander p99 against calm; slowest chmod | 13.5 ms, 1.9 times; 362 ms | 21.1 ms, 2.7 times; 476 ms, while the host withheld CPU time |

A load below the capacity should not be queued at all, so calls now start at once up to 1,024 units.

## Not done

- Reads have no uid at the authority, because one read can serve several users.
- Session loops do not queue their own work. It is two thirds of a create, and comes in bursts as large as a commit.
- Redirects stay for a hot leader with one loop. [session-balancing.md](session-balancing.md#redirects-by-delay) has the runs without them.
