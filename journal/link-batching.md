# Packets and latency on separate machines

## Problem

On 16 servers of 8 cores, no rate of `hot-directory` held its limits. The servers counted 47 TCP segments for each file at
50,000 files/s, of which the clients' calls needed 8.4. The suspects were packets, real-time threads, spinning and the
placement of sessions.

All runs had 24 generator machines, 2,000 sessions and, unless stated, 50,000 files/s, 200,000 preloaded files and 4 to 6 s. The
machines are virtual, differ in speed by up to a factor of 2, and send their traffic through user-space tunnels. There were two
sets of them, with network tails of 11.3 ms and of 10.5 to 15 ms. A pair of figures is p50 / p99 in ms, and `;` separates runs. Equal runs differ by
up to 40% at p99, so a single run shows only a large effect.

## Where the packets go

`/proc/net/snmp` also counts the tunnels' own TCP connections. The counters of each socket (`ss -ti`) separate them.

| Segments at the servers for each file, in and out | Before | After | Bare echo |
|---|---|---|---|
| Clients' frames | 6.1 | 5.5 | 8.4 at most |
| Their separate acknowledgements | 1.6 | 0.2 | |
| Frames between servers, counted at both ends | 6.7 | 3.3 | |
| Their separate acknowledgements | 1.8 | 0.0 | |
| **Fieldlock's sockets** | **16.2** | **9.0** | |
| The tunnels | 26 | 23.5 | |
| The machines' counters | 42 to 47 | 32 to 34 | 29.9 |

So the target of 22 on the machines' counters is below what an echo of the clients' calls needs. At 100,000 files/s they count 19 to 21.

Before, the servers exchanged 13.3 messages for each file in 4.0 frames: 2.6 mutations, 1.4 reads, 0.9 prepares and finishes and 4.9
replies; 2.7 of Raft; 0.7 recalls, renewals and their answers; and 0.04 totals reports. Gathers were under 0.01. With 240 busy links,
no kind of message caused the frames: they followed the iterations of the loops. Removing messages would have gained nothing.

## Where the milliseconds go

Temporary histograms timed each stage of a create. Quantiles do not add up, so the rows with a difference are approximate.

| Stage | Before | Before, normal priority | After |
|---|---|---|---|
| create | 42.5 / 135 | 31.2 / 72 | 19.5 / 37.5 |
| Of it at the session server | 28.8 / 115 | 22.2 / 53 | 15.7 / 31 |
| Of that at the authority | 15.7 / 58 | 13.2 / 29 | Not timed |
| Of that the commit | 14.4 / 48 | 12.1 / 29 | 6.1 / 11 |
| Of that a journal sync | 0.7 / 5 | 0.8 / 6 | 0.6 / 4 |
| The client's round trip, as the difference of medians | 13.7 | 9.0 | 3.8 |
| A round trip between servers | 9.3 / 75 | 7.8 / 26 | 3.9 / 10 |
| The interval of rounds | | | 2.3 / 4.7 |

A create is three round trips and little else; now it also waits for four rounds, about 5 ms. The round trip itself was the
fault. A light echo beside the run was as slow as the mesh, so the delay was the network's, and the echo alone showed why:

| Echo of 210,000 calls/s, servers stopped | From the generators | Between the servers' machines |
|---|---|---|
| Alone | 2.4 / 11.7 | 3.2 / 14 |
| With a spinning process on each machine | 2.4 / 12.5 | 3.2 / 15 |
| With 90,000 packets/s between those machines | 3.1 / 17.9 | 5.1 / 20 |

Wrong guesses: bytes (7 copies instead of 15 cut them by 44%, and gave 30.8 / 72 against 32.6 / 63); BBR (Reno changed nothing);
and the servers' threads displacing the tunnels at normal priority (`SCHED_IDLE` gave 30.0 / 81).

## The policy between servers

Prototypes, on one `Node` thread with normal priority and without redirects:

| Policy | Frames/s | create | Job p99 |
|---|---|---|---|
| A frame in each iteration | 176,000 | 33.8 / 80 | 237 |
| Each link once in a slot of 1 ms; at once if it has not sent in the slot | 133,000 | 33.4 / 70 | 208 |
| Slots of 2.5 ms | 78,000 | 29.9 / 64 | 189 |
| Slots of 6 ms | 37,000 | 30.8 / 82 | 250 |
| Slots of 2 ms, all followers eager | 93,000 | 27.9 / 64 | 183 |
| **Rounds of the whole server**, all followers eager, 3 ms | 69,000 | 27.3 / 52 | 152 |
| The same at 2.5 ms, with frames to clients at once | 76,000 | 27.0 / 66 | 198 |
| And with each session's frames spaced in both directions | 76,000 | 25.8 / 58 | 172 |
| And without separate acknowledgements | 76,000 | 19.9 / 49 | 143 |

The optimum is flat: what a longer interval adds to each hop, it takes from the round trip. Rounds were chosen over a clock for each
link because they were no worse, large clusters already had them, and a leader's one proposal in a round reaches all followers
at once. Two thirds of the median round trip gives 2.3 ms at 50,000 files/s and 3.9 ms at 100,000. A median needs no protection from
a stalled peer. A token bucket lets an idle server send at once.

That replaced the rounds of large clusters and their estimator, the result batcher and spinning. Two mechanisms that it was meant to replace
remain. Deferred messages are the deadlines of the same outbox. Poll pacing saves wake-ups by clients, which no policy of a link can.

**Eager followers.** With the hot leaders excluded, a commit needed 7 of 7 chosen followers, the slowest machine among them.
With all 14 eager it needs the fastest 7. Servers that share a host still spare its disk.

**Acknowledgements.** `TCP_QUICKACK = 0` after each send changed no count. The guess from memory of the kernel's source was that a
read which empties the queue after two small segments sends one regardless, and leaving a byte in the queue removed 90% of them. It
costs a second `recv`, and 0.06 needless retransmissions for each file, presumably tail loss probes. Without it, later single runs had
21.0 / 56 against 18.4 / 67, and at 100,000 files/s 39.1 / 98 against 34.6 / 67 and 34.9 / 74.

## The other limits

Once the writers held theirs, three others still voided the rate.

| Operation | p99 before; limit | Cause | Change | p99 after |
|---|---|---|---|---|
| Directory statistics | 140 to 210; 95 | One gather at a time, and three requests from a session loop | Up to 8 of each overlap. The one-round commit arrived at the same time | 79 to 122 |
| The bystanders' unlink | 71 to 105; 65 | The recall made a round trip to the caller | The session server revokes the caller's sole grants when it forwards the call. The p50 fell by about 3 ms | 46 to 76 |
| stat at 100,000 files/s | Over 2,000; 85 | The 128 workers of a reader allowed a mean of only 30 ms, so jobs queued in the generator | 512 workers, and 128 for the admins | 50 to 190 |

The lower figures of the last column are with redirects, the higher ones mostly without.

## Real-time threads

Alternating runs, create p99:

| Build | Real-time | Normal |
|---|---|---|
| ef3157b | 156; 217; 124 | 64; 67; 61 |
| With rounds and without spinning, 4 loops | 46; 46; 41 | 46; 37; 65 |

Spinning real-time threads had kept the tunnels' threads from their cores. Now the tails are equal within the noise, and the p50 is 1 to 3 ms
longer with real-time priority, so `cluster init` writes it only for servers that share a host. With normal priority, runnable threads
wait for 0.6 to 1.2 cores' worth of time on a half idle machine. Pinning each loop to a core gained nothing (54 against 52; at
100,000 files/s 91 against 97).

## Redirects stay

Session loops were expected to make redirects needless. They do not: a hot leader's machine also compacts and sends 14 copies, and
a slow machine is slow on every thread. create p99 in alternating runs:

| Files/s | With redirects | Sessions spread evenly |
|---|---|---|
| 50,000 | 38; 38 | 56; 56 |
| 100,000 | 67; 74 | 99; 120 |

A moved session still loses its cache. A writer refills it with one call, but a reader's misses show in the tail of stats.
Keeping it was not built. The old server must go on revoking those grants, so the library would need two connections and two
leases until they are unused.

### Redirects by round trip

With redirects by delay, the tunnels of the 8 other servers became the tail, which no loop's delay shows. Frames now also carry the
sender's round trip. It vetoes a move to a slower server, and a much shorter one causes a move. Runs of 6 s at 100,000 files/s, with the tail capped at 25 ms:

| Rule | create p99 | Bystanders' unlink p99 | Redirects/s | Runs within all limits |
|---|---|---|---|---|
| Delay alone | 56; 79 | 89; 120 | 12 | 1 of 2 |
| With the veto | 51; 83 | 77; 101 | 3 to 12 | 0 of 2 |
| With moves in every period | 47; 52 | 65; 69 | 167 to 419 | 2 of 2 |
| In every 5th, ten minutes later | 63; 62 | 82; 76 | 167 to 238 | 1 of 2 |
| **In every 16th**, alternating with that | 69; 63 | 84; 81 | 109 to 179 | 1 of 2 |

At 50,000 the first and third rules gave 48 and 30 ms. The last was chosen for its fewer moves, but **sessions still never settle**: about 45
move in a second at 50,000 files/s, and 110 to 210 at 100,000. Intervals of 45% and 90% of the round trip held all limits too, in one run each.

## Results

Commit fc6f8bc, apart from other changes of its last five minutes, built with `-O2` and without link-time optimization; default settings,
2 million preloaded files, 20 s. The tails were 9.8 ms (the other two echoes: 18.0 and 18.7) and 22.9 ms (23.6 and 49.4).

| Files/s | create; limit | Job p99 | stat p99 | Outside the limits |
|---|---|---|---|---|
| 50,056 | 21.9 / 36.2; 39.4 | 99 | 32 | The bystanders' unlink: 54 against 49 |
| 49,910 | 24.0 / 41.2; 39.4 | 111 | 32 | create, and the bystanders' create (52) and unlink (65) |
| 100,112 | 37.2 / 78.1; 78.7 | 200 | 81 | stat, the admins (150 against 119) and the bystanders (116 against 89) |
| 99,968 | 40.4 / 121.6; 78.7 | 300 | 365 | Most |

**None of these runs counts**, nor did two earlier ones of that size. Runs of 6 s with 200,000 files and the defaults of their time
held every limit in 3 of 4 at 50,000 files/s, and in 4 of 8 at 100,000. The hosts took 0.36 to 0.52 cores from a server in the runs above, against about
0.2 in the runs of half an hour before that recorded it. The median create at 50,000 also rose from 18 to 22 ms between the two; whether the hosts or the redirects by round trip did that was not
separated.

On earlier commits of the same hour, single runs of 4 s completed 179,000 of 180,000 offered files/s (95,000 on one thread), and 2.2 million
uncached stats a second. At 100,000 files/s no loop is over 65% busy, so the limit is the tunnels' round trip.

### One machine

32 cores, 100,000 preloaded files, three runs of 3 s at 70,000 files/s, and of 1.5 s at 500:

| Variant | create p99 at 70,000 | Cores beside the generator's at 500 | create at 500, median run |
|---|---|---|---|
| The commit before rounds | 21.1; 12.8; 10.3 | 14.0; 13.8; 13.2 | 1.9 / 2.9 |
| **With all changes** | 16.6; 11.8; 9.5 | 6.1; 6.4; 6.0 | 2.0 / 3.1 |
| No rounds | 12.8; 16.6; 14.7 | | |
| No poll pacing | 11.5; 11.8; 12.3 | | |
| Separate acknowledgements | 10.7; 11.3; 11.6 | | |
| Rounds of 2 ms | | 5.1; 3.0; 13.7 | 6.9 / 9.2 |

At 70,000 the variants are within the noise, and one run of the chosen one held all limits. Poll pacing may be removable, but that was not measured at
saturation. The target of 4 cores would need rounds of 2 ms, which triple the latency at light load; the 13.7 is unexplained. One outstanding uncached
stat has a p50 of 0.38 to 0.46 ms without spinning.

## Not done

- Keeping a moved session's cache, and damping the moves. Both would shorten the readers' tail at 100,000 files/s.
- The bystanders' unlink still makes a fourth round trip, for the recall. The session server could release its grant in the forwarded call.
- Large clusters and floods were not measured again. Relaying servers keep their interval of one round trip, but their frames to clients now follow
  the rule for sessions.
- The prototype with a clock for each link was not kept as a commit.
