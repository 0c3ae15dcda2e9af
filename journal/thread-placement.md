#Thread placement

## Problem

`hot-directory` missed its create p99 of 10 ms at every rate ([latency-tails.md](latency-tails.md)). The guess had been
that 15 copies on one disk make slow syncs unavoidable. But nine concurrent syncs of a microbenchmark took 0.5 ms at p50
and 1.1 ms at p99, while a commit took 3 to 5 ms at p50.

## Method

Each server wrote timestamps of every proposal, append, journal write, flush, completion and commit to shared memory.
A script followed each entry to the eighth copy that completed. All runs are single runs of 8 to 10 s with 500,000
preloaded files and no directory chmod, on a machine that was also compiling (load 28 to 80). They show proportions,
not headline figures.

## The flush tail was the guest's scheduler

| At 30,000 files/s, ms | `fdatasync` p50 / p90 / p99 | Commit p50 / p99 | create p50 / p99 |
|---|---|---|---|
| Real-time priority, no placement | 0.79 / 3.12 / 7.66 | 3.6 / 13.9 | 9.0 / 35.4 |
| The same, journal threads on three cores of their own | 0.44 / 0.78 / 2.04 | 2.2 / 6.2 | 5.1 / 16.6 |
| Also one core for each loop, background threads apart, 3 entries in flight | 0.37 / 0.66 / 1.60 | 2.0 / 4.8 | 4.2 / 14.4 |
| That layout with normal priority | 0.31 / 0.95 / 2.91 | 3.5 / 9.3 | 16.5 / 158 |

The likely mechanism: the block layer continues a flush in a kernel worker on the core of the submitter, and keeps one
flush in flight for the whole disk. A busy event loop on that core then delays all 16 journals. It was inferred from
this table, not traced in the kernel.

## Choice

- **Sets of cores, not one core for each thread.** Several clusters on one machine would pin their loops to the same
  cores. The real-time scheduler spreads threads over a set by itself.
- **Real-time priority, on half of the cores at most.** Pinning without it is the worst row above as soon as anything
  else runs. The other half stays usable whatever the loops do.
- **No placement without the privilege,** for the same reason.

The cost: a busy cluster displaces other programs from its half. `realtime_threads = false` turns it off.

## Eager followers

With that, the commit still waited for a hot server's loop in three stages, because servers 0 to 9 were eager whether
or not they led a hot shard. Leaders that proposed at least a third of the busiest one's bytes now rank last.

| At 50,000 files/s, p50 in ms | Wait for a slot | To the follower | Its previous sync | Sync | Back | create |
|---|---|---|---|---|---|---|
| Fixed order, 2 spares, 2 in flight | 1.30 | 0.61 | 0.55 | 1.15 | 0.70 | 7.7 |
| Busy leaders last, 1 spare | 1.03 | 0.51 | 0.39 | 0.97 | 0.58 | 6.7 |
| No busy spare, the leader eager itself | 1.10 | 0.52 | 0.41 | 1.00 | 0.60 | 7.0 |
| The same with 3 in flight | 0.62 | 0.51 | 0.39 | 0.94 | 0.68 | 7.1 |

The second rule was kept, with 3 entries in flight, which had the best p99 (15.3 against 17.2 and 19.5 ms). Polling
every 300 or 500 µs from 6,000 events/s on saved 5 to 11% of the frames and gave p50 7.7 and 8.6 against 7.5, so the
pacer is unchanged.

## Stalls that real-time priority brought or exposed

| Symptom | Cause | Fix |
|---|---|---|
| 8 to 10 ms on a hot loop, several times a second, each with one page fault | The host backs a huge page at its first touch | A thread touches the loop's heap 8 MiB ahead; 33 to 411 faults a loop in 10 s became 0 to 7 |
| 450 to 500 ms in the generator | An I/O thread spun with `sched_yield` for a lock whose holder, of normal priority, it had preempted | It sleeps after 16 yields |
| About 50 ms, every second, from 25,000 files/s | Guessed: the progress thread was preempted while it held a statistics mutex | It got real-time priority too. **The guess was wrong: the stall remained.** [session-balancing.md](session-balancing.md) has the cause |
| Every operation in a directory waited for the commit of its chmod (create p99 15.6 against 12.0 ms without the chmod) | The fence dropped the replica | The fence leaves a lower bound |

The first two were at first blamed on the servers' store reads and on the directory's chmod.

Network threads for only the eight hot servers, with 22 or 23 cores for loops, were worse at 50,000 files/s (create p50
5.6 and 7.1 against 4.8 ms, with long stalls), because they left the generator six cores.

## Spinning

An uncached stat wakes five idle cores. A placed loop with 2,000 to 20,000 events/s now polls for 400 µs after input. In
two alternating runs each, the p50 of one outstanding stat fell from 0.46 and 0.48 ms to 0.35 and 0.34 ms. At 15,000
files/s the latencies were equal, and the loops used 1.5 to 1.9 more cores. An idle cluster does not spin.

## One core for each journal

At 500 files/s, about a third of the journal threads' samples were in `finish_task_switch`. Nine of them run at once on four cores, so the real-time scheduler
presumably keeps moving them to idle ones.

Separate runs could not compare variants, because the host took 0.4 to 6.7 cores from one minute to the next. So one run at each rate changed the threads' affinity every
second, through all variants seven times. These are medians of those seconds, with 16 servers on 32 cores. The job latencies are in ms.

| Journals | At 500 files/s: their cores | Job p50 / p99 | At 70,000: their cores | Job p50 / p99 |
|---|---|---|---|---|
| Anywhere on 4 cores | 1.70 | 4.6 / 11.3 | 1.43 | 9.2 / 16.7 |
| Each on one of 4 | 1.20 | 3.9 / 10.0 | 1.11 | 9.2 / 16.7 |
| Each on one of 3 | 1.09 | 3.3 / 6.3 | 0.96 | 8.6 / 15.2 |
| **Each on one of 2** | 0.98 | 3.7 / 7.6 | 0.81 | 8.9 / 15.1 |
| All on the core of the disk's interrupt | 0.78 | 4.5 / 7.7 | 0.69 | 9.0 / 13.8 |
| Each on one of 4, and each loop on its own core | 1.20 | 3.9 / 8.2 | 1.11 | 9.0 / 15.8 |

One core would be 78% busy, which leaves no slack for a slower machine. Fixed cores for the loops saved no CPU time. Clusters with at most two journals for each core keep the
set, so that several small clusters do not all use one core.

**Why stolen time hurts so much.** On a busy host, a virtual core that halts waits for a real one when it wakes. Two runs at 70,000 files/s lost 3.6 and 3.1 cores, with a create p50 of 8.7 and 7.9 ms. The
runs that followed each, beside a spinning `SCHED_IDLE` thread on every core, lost 0.8 and 0.2, with 5.4 and 4.3 ms. With such threads on only 24 cores, one run lost 5.6 and was overloaded. That was a diagnosis;
no reported figure uses them.
