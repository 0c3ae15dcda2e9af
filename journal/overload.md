# Overload and reconnect storms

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
setting. Letting light users' requests and log entries overtake others within an iteration has not been tried.

## Parallel attempts after a restart

A session added an attempt every 400 ms while its earlier ones waited in a server's queue, and the server ran the handshakes of
clients that had left. A session also reconnected only at its next call, and at 20,000 files/s the last of 40,000 calls comes
after about 21 s (calculated). With all three changed, the count rose steadily by 2,400/s and reached 40,000 after 20.8 s, in
one run with 9 I/O threads. The gain of each change alone was not measured. The I/O threads are the likely limit. TLS resumption
was not built: a server needs about 0.9 ms for a handshake ([transport.md](transport.md)), or 2.3 s for its 2,500 sessions.
