# Keeping a flood's backlog in the library

## Problem

With the [work queue](work-queue.md), an overloaded cluster did about 60% of its peak, and the cause was unknown. All runs below have three servers on
six cores and last 2 or 3 s. Each row is one run. The same build's peak varied from 319,000 to 437,000 creates/s between series, so only large differences count.

## Finding the cause

| Load | Goodput/s | Bystander p99, ms | Conclusion |
|---|---|---|---|
| Closed loop, 64 calls in each of 48 sessions: the peak | 397,000 | | |
| The same beside 24 spinning processes | 437,000 | | Busy cores do not slow the servers |
| The same beside a generator that floods another cluster | 360,000 | | The generator costs at most a tenth |
| The same with the light users | 374,000 | 12.0 | Their frames and entries cost little |
| Closed loop, 24 calls | 271,000 | 6.6 | Small client frames are expensive |
| **Closed loop, 400 calls** | **250,000** | 12.2 | The loss needs no large backlog in the library |
| 800,000/s offered | 249,000 | 12.7 | |
| 4 million/s offered | 246,000 | 13.0 | The loss does not depend on the excess |

So the generator and the library's backlog were wrong guesses. The counters of the run with 400 calls showed the cause: of 1.22 million calls, 694,000 waited in
an admission queue and 130,000 were refused. The pacer sent 9 calls for 8 answers until refusals stopped it, so those queues were always as long as half
a timeout allows. The busiest authority also served 46% of the sessions' calls, against 25% with 64 calls. The two effects were not separated.

## Options

900,000/s offered. K is the multiple of its socket I/O to which calls extend an iteration, and "at once" the units of calls that start without queueing.
The peak of the first five rows was 344,000.

| Calls sent for each answer | Work queue | Other changes | Goodput/s | Bystander p99, ms |
|---|---|---|---|---|
| 1.125 | K = 5, 1,024 at once | | 215,000 | 16.0 |
| 1.125 | None | | 207,000 | 56.1 |
| 1.125 | None | Target delay 1.5 ms | 325,000 | 20.3 |
| 0.9 for 60 ms after a notice, then 1.03 | K = 5, 1,024 | | 312,000 | 13.7 |
| The same | None | Target 1.5 ms | 379,000 | 20.7 |
| A ramp from 0.85 to 1.125 | K = 5, 1,024 | | 295,000 | 15.4 |

The next rows have the ramp, and send a paced session's results every 10 ms. Except in the last, and as in the row above, sessions with a backlog may move.

| Work queue | Other changes | Goodput/s | Bystander p99, ms |
|---|---|---|---|
| K = 5, 1,024 at once | | 319,000 | 12.5 |
| None | Target 0.7 ms | 343,000 | 14.0 |
| None | Target 0.4 ms, output delay 0.3 ms | 315,000 | 10.2 |
| K = 3, 128 | | 306,000 | 6.8 |
| K = 3, 128 | Target 4 ms, output delay 0.7 ms | 316,000 | 5.4 |
| K = 1, 128 | Target 5 ms, output delay 1 ms | 300,000 | 5.1 |
| K = 3, 128 | Sessions with a backlog stay | 310,000 | 5.2 |

By itself, draining the queue gained 37% to 45%, and the frame interval 8%. Short iterations halved the p99 for 4% of the goodput. Without the work queue, no target
delay gave a p99 below 10 ms, so it stays. The ramp was preferred to the step because it keeps the former rate of recovery after a short overload.

The last series had K = 3, 128 units, an output delay of 1 ms, 3 million/s offered and a peak of 319,000.

| Variant | Goodput/s | Bystander p99, ms |
|---|---|---|
| Sessions with a backlog may move | 266,000 | 6.8 |
| The same, with results every 20 ms | 292,000 | 6.7 |
| The same, with a target of 4 ms | 280,000 | 6.5 |
| **Sessions with a backlog stay, as before** | 308,000 | 5.2 |

The variants differ only in constants, so none has a commit. Shard loops keep 1,024 units and 2 ms: they have no sockets, and no flood was measured on them.

## The limit that remains

In four runs of `tenfold` on commit 72db8fb, the goodput was 310,000 to 350,000/s while the peak was 316,000 to 460,000, or 76% to 98%. The bystanders' p99 was 5.2 to 8.0 ms,
or 3.0 to 4.5 times calm. The two targets pull against each other: the shortest iterations above (K = 1) gave 5.1 ms, and the variant with the most goodput 20.7 ms. A calm
p99 of 1.3 ms allows 3.9 ms, and one sync beside checkpoints [has taken](overload.md#the-remaining-trade-off) 2.5 to 4.5 ms. A flooded loop's profile is flat: wakeups of other threads are
6% and row writes 5%. The generator's tenth counts against the goodput too.

With 750,000/s offered for 50 s, the servers executed 236,000/s in the first 5 s, 230,000/s in the last 3 s and 239,000 to 323,000/s between. So the rate hardly declines; that run has no peak beside it.

`revoke-storm-wide` was not profiled or changed.

## The main job

`hot-directory` on 16 local servers, with 50,000 preloaded files, for 2 s. Another test was running at the start of the series.

| Variant | create p99 at 70,000 files/s, ms | Files/s of 190,000 offered | Uncached stat p99 there, ms |
|---|---|---|---|
| The former pacer, K = 5, 1,024 at once | 16.1, while the host took a core | 133,000 | 19 |
| The ramp and the frame interval | 13.8 | 121,000 | 424 |
| The same with K = 3, 128 at once, a target of 5 ms and an output delay of 1 ms | 9.4 | 151,000 | 1,351 |
| The ramp and the frame interval, no queueing of calls | 9.8 | 124,000 | 119 |

These runs show no cost of the work queue in throughput, or in latency below the capacity. Beyond the capacity, readers waited longer the more calls were queued.

[read-admission.md](read-admission.md) has the causes and the fix.

## Session work at the slowest server

In a flood, one server had a delay of 5.9 ms and the others 1.0 and 1.6, and one server often took half of all sessions' calls. Windows of about 500 calls grew by one call in 10 ms, so
they kept their accidental ratios for seconds. Runs of 2.5 to 3 s on an idle machine, with 4 million creates/s offered and peaks of 335,000 to 378,000:

| Variant, one run each unless listed | Goodput/s | Bystander p99, ms |
|---|---|---|
| Before | 289,000; 282,000 | 6.0; 6.4 |
| A notice only after a queue has lasted 20 ms | 287,000 | 7.3 |
| K = 1, budget 64, target 5 ms | 262,000 | 5.5 |
| K = 6, budget 256 | 238,000 | 8.1 |
| An output delay of 3 ms, results every 20 ms | 273,000 | 7.1 |
| 0.95 calls for each answer, results every 5 ms | 298,000 | 6.3 |
| Target 25 ms | 303,000 | 7.0 |
| Windows grow by 8 | 307,000 | 13.6, with 0.9 stolen cores |
| The session server's own delay counts 1.4 times | 335,000 | 10.3 |
| **Windows grow by 8, but by 1 if the delay is the session server's own** | 330,000 | 7.5 |

The factor of 1.4 would shrink a hot server's own windows to their minimum. The increments only bias them. Later runs of the chosen rule, at 3 million/s offered, had 270,000 and 290,000 against
268,000 without it, so its gain is between nothing and 15%.

## The figures of commit f78063e

`DURATION=5 scripts/measure-overload`, with nothing else on the machine.

| Figure | Target | Runs |
|---|---|---|
| Peak, creates/s | | 291,738; 276,948; 266,527 |
| `tenfold`: goodput against it | 85% | 85%; 94%; 104% |
| Bystanders' p99, ms | | 16.1; 12.3; 10.7 |
| That against calm | 3 times | **6.8; 4.8; 4.3** |
| The same in the flooded directory | 3 times | **5.7; 4.7; 4.0** |
| Cores that the host took during the flood | | 0.74; 0.53; 0.23 |
| Calm p99 of bystanders, ms; 0.1.0 had 1.9 and 2.2 | 0.1.0's | **2.4; 2.6; 2.5** |
| `sustained`: the last 5 s against the peak. The runs had no recount | 85% | 94% of 292,000; **58%** of 350,000 |
| The mean of the 65 s against the peak | | 86%; 73% |

The goodput of `tenfold` meets its target, but these peaks are low: a fourth was 350,000, against which it would be 71% to 79%.

**The other users' p99 follows the cores that the host takes**, which it does while the generator keeps 17 busy. Runs of 3 s with this rule had 6.4 ms with none, 8.5 with 0.2, 17 with 0.9 and 22 with 1.9.
The undisturbed figure is 2.5 times calm, and no variant above went below 5.5 ms. Evening out the servers probably costs latency, since all three are then saturated. A flooded loop's profile
is flat: context switches 9%, wakeups 6% and `Workspace::commit` 5%. A generator on another machine would separate the host from the servers; that was not tried.

**The sustained goodput swings between 170,000 and 390,000/s**, over 10 to 20 s, apart from a last second of 114,000. The peak is that of an almost empty store, while this run ends with 17 million files on six cores. Compactions are the
probable cause; the swings were not traced, and no closed loop of 65 s was run beside it.

## Special cases that remain

- **The poll pacer stays.** Without it, `hot-directory` at 70,000 files/s had create p99s of 42, 32, 24 and 20 ms, against 14, 13, 12 and 13 with it, alternating on an idle machine. Its medians were 0.4 to 0.6 ms lower. One
  earlier pair had the opposite order, 9.0 against 11.7. A flood's goodput was 256,000 against 289,000, in one run each.
- Of the redirects by delay, only [that of hot leaders](session-balancing.md#redirects-by-delay) stays.
- The sweep of `ServerCache` and the expiry of file lock leases have timers of their own.

## Why the sustained goodput fell

Runs of 65 s with 800,000 creates/s offered, from commit 10085fa. Closed loops of 3 to 10 s between them did 318,000 to 411,000/s. Each row is one run.

| Variant | First 5 s | Last 5 s | Slowest second | Cores that the host took |
|---|---|---|---|---|
| Before | 339,000 | **156,000** | 140,000 | 5 to 10 |
| The two changes of the library below; the prefault thread off the journals' core | 307,000 | **174,000** | 152,000 | 0 to 4 |
| The library's changes, and a full range filter stays until its replacement is built | 348,000 | 336,000 | 263,000 | 0.2 to 1.1 |
| Also, the store's threads off the journals' core. The peak right afterwards was 318,000 | 315,000 | 314,000 | 255,000 | 2 to 4 |

**The cause was the store's filter of the directory's names.** A full filter was dropped, and a larger one built only after enough further lookups. That happens whenever a shard's names have about tripled. Near the end of a run, the busiest
shard has over 6 million, and the goodput then halved for 12 s, while RocksDB's lookups were 40% of that server's loop. Whether a run ends before, in or after that gap decides its figure. Compactions were a wrong guess: they ran
throughout the last two rows. So was a scan, which one profile showed because it reached into the recount.

The library had two faults at this load, in which the generator's threads still start the calls:

- **Each call woke an I/O thread,** only to join the pacer's queue. With one batch in 2 ms, a thread's wakeups fell from 11,300 to 2,100 a second, and the machine's busy cores from 14.9 to 10.1 (one run of 3 s each). At ten times the peak,
  callbacks start the calls and nothing changes.
- **Only the sessions of lightly loaded servers could move,** because their backlog was just below the limit of 1,024 calls. One run of 3 s left a server with 2% of the client frames, and did 350,000/s against 457,000. A session with a backlog now stays. The gain
  of that rule alone was not measured.

## Where a light user waits

A trace of the light users' calls in a flood showed that **the commit is three quarters of their latency**, and its tail is that of the journal's syncs. The loops' iterations had a median of 0.2 ms and a p99 of 0.7 to 1.5 ms. Two things delayed the syncs:

- The disk has one queue, whose interrupt goes to the last core. The flood's generator ran there too. `scripts/measure-overload` now keeps it off that core, which corrects the measurement and does not change the product.
- The journals shared their core with the store and the prefault thread. Touching a huge page that the host has not backed took 6 ms at the median and up to 27 ms.

Runs of 3 to 5 s with 2.7 or 3.5 million creates/s offered, in which the host took under 0.5 cores. The calm p99 was 1.1 to 1.5 ms for bystanders, and 1.3 to 1.7 ms in the flooded directory. K and the budget are those of the work queue.

| Variant | Bystander p99, ms | In the flooded directory | Goodput, thousands/s |
|---|---|---|---|
| The generator on the last core too, nine runs | 4.6, and 6.5 to 7.8 | 5.1, and 6.6 to 8.5 | 354 to 451 |
| That, with normal threads off the journals' core | 6.7; 7.5 | 7.2; 7.5 | 431; 376 |
| The generator off the last core, as in all rows below | 4.0; 100; 4.2 | 4.6; 101; 5.8 | 406; 336; 331 |
| The prefault thread off the journals' core | 4.1; 4.2 | 4.3; 4.2 | 403; 439 |
| **All normal threads off it** | 3.4; 3.7 | 3.5; 3.8 | 427; 356 |
| That, with K = 2 and a budget of 64 | 2.8 | 3.9 | 344 |
| That, with K = 3 and a budget of 64 | 11.4 | 9.0 | 332 |
| Only K = 2 and a budget of 64 | 4.1 | 5.6 | 410 |
| Only without rounds | 4.3 | 5.3 | 451 |

The run with 100 ms, which is the calls' timeout, was not traced. K = 2 lowers the median from 1.6 to 1.2 ms. It was not kept, because its runs had about 7% less goodput and 16 servers were not measured with it. Letting the journals
use all three cores gained nothing (7.4 and 6.6 ms, with the generator on the last core). These variants were constants or affinities, and have no commits.

The 10.7 to 16.1 ms of f78063e need no regression to explain them. With the generator on the last core, today's build had 6.9 ms when the host took nothing, 8.9 ms with 0.9 cores, 10.5 with 2.6 and 16.6 with 3.4. The first lies within
the 5.2 to 8.0 ms of 72db8fb, which was not run again. The limit that remains is the shared disk and the host: three times a calm p99 of 1.3 ms leaves about 2 ms above the flood's median, and one slow sync takes that.

Two runs of `DURATION=5 scripts/measure-overload tenfold` with the kept changes, but without the filter's, **still miss the target of 3 times**:

| Peak/s | Goodput | Bystander p99 against calm, ms | In the flooded directory | Cores that the host took |
|---|---|---|---|---|
| 377,000 | 94% | 5.0 against 1.4: **3.7** | 7.1 against 1.5: **4.8** | 0.33 |
| 415,000 | 96% | 3.5 against 1.2: 3.0 | 4.5 against 1.3: **3.6** | 0.06 |
