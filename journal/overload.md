# Overload and reconnect storms

The [work queue](work-queue.md) has since replaced the flood marks and the target of 3 ms.

## Problem

On separate machines, 50,000 files/s offered gave 14,000 done, while 25,000 was sustainable. Session servers forwarded
everything, so one queue formed at the authority, and every user waited in it. All figures below come from a 32-core
machine with much other load, and are single runs of 3 to 4 s unless stated otherwise.

## The signal

A window that follows call latency needs a baseline, and there is none: an error needs no commit, a rename needs three
round trips, and a chmod may wait for a lease. That design was not built. Each server instead reports the length of its
event loop's iterations in its frame header. The price is that a saturated disk is invisible.

## Steps

Three servers on one core, whose capacity was 17,000 to 28,000 creates/s, with 300,000/s offered and a 250 ms timeout.

| Change, cumulative | Goodput/s |
|---|---|
| Windows and fair queues; the client paces itself after a refusal | 132 |
| A notice as soon as a call is queued; scans of the client's calls further apart | 3,562 |
| A minimum total window of 48 instead of 128, and a higher process priority | 22,421, with 7,510 in the first second |

Pacing after a refusal was a wrong guess: the refusals arrived after their calls had timed out, so the client ignored them.
The slow start came from one iteration of 250 ms, before any delay had been reported. A window therefore also opens after
512 calls in one iteration; its gain alone was not measured.

## The target delay

Three servers on three cores, with 700,000/s offered.

| Target | Goodput/s | Light user p50 / p99 ms |
|---|---|---|
| 3 ms (chosen) | 88,645 | 20 / 66 |
| 1.5 ms | 67,024 | 11 / 34 |
| 0.75 ms | 47,189 | 7 / 22 |

A create crosses about seven iterations, and short iterations spend their time on system calls. The calm p99 was 2 to 10 ms,
so no target kept both 70% of the goodput and three times that p99. Light users in a process of their own had the same
latency, so the generator is not the cause. Meeting both needs light users' requests and log entries to overtake others
within an iteration.

In `hot-directory` at 45,000 files/s, windows opened 262 times in one run. A 3 ms target after a stall could hold a cluster
that is near its peak below the offered rate. So the target is 10 ms until calls have been queued for 500 ms. That is a
precaution; it was not compared with the earlier version.

## Reconnecting 40,000 sessions

| Version, one run each | Connected after a full restart |
|---|---|
| Only a session's first attempt needs a permit (30,000 files/s offered) | 13,109 after 15 s, then **falling** to 8,916; 20,279 after 30 s |
| Every attempt needs one, and a refused attempt returns it (20,000 files/s) | Rising throughout: 15,817 after 14 s, 38,946 after 30 s |
| Handshakes get up to half of a long iteration (20,000 files/s) | 16,256 after 7 s; fell to 3,434 around a service gap of 8.7 s; 29,096 after 28 s |

The first connection of the same sessions took 17, 33 and over 50 s in these runs, so other load dominated them, and the gain
of the last change is unproven.

## `revoke-storm-wide`

One run waited 8.7 s, although all 1,000 chmods ended within 457 ms and no election started. The generator completed 176,000
of 250,000 stats/s with 6.5 busy cores on 6 I/O threads, and no stat was a cache hit. The wait was therefore in the
generator's own backlog. With `--io-threads 12` it completed all of them, and the longest wait was 394 ms. The bystanders'
p99 was then 76 ms, against 8 ms in a calm run, so that variant misses the limit of three times the calm value.

## A separate window for floods: built and reverted

The commit "Give flooding sessions a window with a short delay target" has the code. A short target for everyone could hold a
cluster that is near its peak below the offered rate, so it applied only to a session whose call ids had gaps: most of its
calls timed out unsent. Three servers on six cores, 10 times the peak offered, light users in their own process. The machine
was never idle: the peak varied from 103,000 to 166,000/s, and the calm p99 from 2.4 to 76 ms.

| Target, minimum total window | Runs | Goodput/s | Light user in other directories, p50 / p99 ms |
|---|---|---|---|
| 0.4 ms, 48 | One of 4 s | 94,777 (peak 166,000) | 4.3 / 12.0 |
| Fixed at 144 | One of 4 s | 100,991 (peak 166,000) | 4.7 / 37.7 |
| 0.5 ms, 192 | Three of 10 s | 53,262 to 105,144 (peak 103,000) | 2.1 to 9.5 / 15 to 102 |
| 1 ms, 384 | Three of 10 s | 92,676 to 104,894 (peak 130,000) | 11 to 15 / 58 to 127 |

No setting met both targets. The only one near the latency target kept 57% of the goodput. The last one lost a quarter of the
goodput for a gain within the noise. With the third, 150,000/s offered gave 87,000/s, probably because a session that is served
less keeps looking like a flood. In the first 2 s, 33 to 95 of the light users' calls timed out in each run with the last
setting.

## Where a light user's call waits

Each server logged its iterations, syncs, windows and the light users' calls, and `perf` samples were matched to the long
iterations. Three servers on six cores; single runs of 3 to 5 s unless stated. The host took 0 to 4 cores at times and the same
code's peak varied from 190,000 to 330,000/s, so compare figures within a row, or rows with care.

The latency seen by the session server was most of the client's, so the generator and the sockets are not the cause. It
follows the iteration length: a create crosses about seven iterations and a sync, and its completion waits for the loop too.

| Delay, median | Light call at the server, p50 / p99 ms |
|---|---|
| Calm | 0.7 / 1.5 to 3.3 |
| 0.4 ms | 1.9 / 5.5 |
| 0.8 ms | 4.0 / 11.5 |
| 2.9 ms (the former target) | 11 / 37 |
| 10 ms | 23 / 82 |

So 3 times the calm p99 needs iterations of about 0.35 ms, and the task is to keep such short iterations efficient.

| Change | Before | After |
|---|---|---|
| A fixed window of 16 or 32 for each pair of servers (a probe) | 105,000/s, p99 45 ms | 62,000/s, 6.3 ms; 80,000/s, 10.4 ms. Each call had its own client frame, and wakeups were 15% of the profile |
| Results of floods wait for each other | 73,000/s, p99 24 ms | 86,000/s, 29 ms; a noisy host. All sessions then answered in one iteration, so they are now flushed in turn; that was not measured alone |
| Eviction drops the row cache's order | After any listing, 5 to 12 ms in every iteration for 200 ms; p99 26 to 32 ms | No such series; p99 9 to 13 ms. The first fix dropped the order only if it ended before the checkpoint, and missed |
| At most 15% of a flood's window starts in one iteration | 158,000/s, p99 7.4 ms; loops alternated between bursts and idling | 189,000/s, 6.5 ms |
| 7%, with results flushed half as often and a target of 0.55 instead of 0.45 | The row above | 251,000/s, 8.6 ms, beside a peak of 257,000 |
| Layouts wrap around on distinct servers | One directory in 16 had two thirds of its fragments on one of 3 servers: 95,000 to 97,000/s | 186,000/s with an even layout. This may explain some of the earlier spread of the peak |

### Which calls are a flood

A short target for every lasting overload would hold a load at 90% of the capacity below its rate for ever after one stall.
The library knows how much a user offers, so it marks users that start over twice what is answered. Three versions failed:

- **A count of excess calls.** A stall of 100 ms marked a sustainable load: 150,000/s offered gave 120,000. And calls that time
  out together are replaced together, so a real flood lost its mark between bursts. Two periods of 250 ms replaced it.
- **A mark for each session.** Sessions without it took the capacity and were then served too well to get it. The session
  server now extends the mark to the uid.
- **Moves of sessions.** The balancer left three sessions on one server, which served them fully, 105,000/s without a window.
  Guards in the server came too late, so the library declines a move while it has a backlog. Sessions that are spread
  that unevenly from the start can still escape the mark, until their server reaches the ordinary target.

The peak used to come from an open-loop search, which found 125,000 to 160,000/s where a closed loop finds 200,000 to 330,000. The
earlier goodput of 102% was against the lower figure.

### The remaining trade-off

The target is a multiple of the unloaded latency, which was 0.8 to 1.0 ms. The last four rows are from `scripts/measure-overload`.

| Multiple | Runs | Goodput against the peak | p99 in other directories, against calm |
|---|---|---|---|
| 0.45, 15% per iteration, 1.8 million/s offered for 4 s | 1 | 74% of a peak measured 35 s later | 6.5 ms, 2.7 times |
| 0.4, flood after the peak run on one cluster | 1 | 78% | 12.7 ms, 5.6 times |
| 0.5, the same | 2 | 61%, 68% | 9.4 and 8.8 ms, 4.8 and 4.9 times |
| 0.5, new clusters | 2 | 65%, 73% | 11.1 and 11.6 ms, 4.7 and 5.5 times |
| 0.7 (chosen) | 3 | 62%, 87%, 73% | 17.8, 13.2 and 9.8 ms, 5.4 to 6.0 times |

Only the first run met both targets, on a host that took nothing and a nearly empty store. No setting met the latency target in
the longer runs, so the choice favours goodput. What remains:

- A sync's p99, with its wait for the loop, rises from 1.1 ms to 2.5 to 4.5 ms once checkpoints and compactions run. A call can
  wait for two syncs, which alone is about the limit of 5 to 7 ms.
- The profile is flat. At a delay of 0.4 ms the authority's work was 28% of the loops' time, sends 15%, starting queued calls 7%
  and decoding and queueing the flood 6%.
- Single stalls: 3 ms to collect a checkpoint's entries, and 11 ms for a page fault in the allocator's metadata.
- The generator keeps 19 cores busy during a flood. Whether that slows the servers' virtual cores was not measured.

Not built: marking requests up to the authority, so that a flood's work is sliced there and causes no proposal or frame by itself.
It would allow short iterations with large batches.

### The target for other lasting overloads

On separate machines, 3 ms cost 14% of the goodput ([separate-machines.md](separate-machines.md)). The target is now 3 times the
unloaded latency, from 3 to 10 ms. A create takes 13 ms there, so it would be the 10 ms that lost 3%; that is a projection, and the
minimum window stays at 48, not 1,024. The crash at 40,000 files/s was not repeated. On one machine, `hot-directory` with 120,000 files/s
offered did 82,000 and 78,300 with 3 ms, and 84,900 and 75,700 with the new target, alternating: no difference. At 50,000 it
completed 49,763 of 49,875.

## Parallel attempts after a restart

A session added an attempt every 400 ms while its earlier ones waited in a server's queue, and the server ran the handshakes of
clients that had left. A session also reconnected only at its next call, and at 20,000 files/s the last of 40,000 calls comes
after about 21 s (calculated). With all three changed, the count rose steadily by 2,400/s and reached 40,000 after 20.8 s, in
one run with 9 I/O threads. The gain of each change alone was not measured. The I/O threads are the likely limit. TLS resumption
was not built: a server needs about 0.9 ms for a handshake ([transport.md](transport.md)), or 2.3 s for its 2,500 sessions.
