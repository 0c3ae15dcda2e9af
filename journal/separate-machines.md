# Runs on separate machines

The machines were virtual, with traffic through user-space tunnels and an idle round trip of 4.6 to 5.7 ms.

## Rejoining after the loss of 7 disks

On one machine, killing 7 of 16 servers under 10,000 files/s and restarting them empty made requests wait 19 to 24 s
(four runs, with other work on the machine). Nothing was lost. 330 snapshots started within 4 s; syncs slowed, quorums
were lost, and 134 elections followed. The only limit had been four transfers per leader and follower.

A fixed byte rate was rejected: one that is gentle here would never catch up a server with billions of files. Each
server now sends at most four snapshots at once, under a budget that halves whenever its commit latency is twice what
it was before the transfers, and doubles while nothing commits.

With that, on 16 machines of 4 cores, 2 million files and 5,000 files/s: 7 machines lost power, the hot directory's
among them, and restarted with empty disks. The longest wait of a call was 2.1 s, all 7 were up 13 s after their
restart, and 9,363,137 checks found no violation (one run, commit da07169).

**The snapshots were not the main cause.** With the throttle, the run on one idle machine at 10,000 files/s still waited
14 and 18 s, and throughput fell before any server had restarted, with half the cores idle and no extra election. Voters
were preferred in ring order. A directory's shards are on adjacent servers, so when those 7 failed, one server took all
their shards and its thread was the limit, near 5,000 files/s; the run above had just fit. With the order after the
preferred server pseudo-random, the same run had a longest wait of 2.1 s and was back at full rate after 2 s (one run).
The throttle's gain by itself was not measured again.

## Power loss and clock steps

One run of `hot-directory` at 1,000 files/s for 100 s with `--history`, on the same machines and commit:

| At | Fault | Service |
|---|---|---|
| 1 s, 10 s, 50 s | Wall clocks step by +3 h (7 servers), -2 days (9 servers), -1 h (the client) | No effect |
| 3 s | One server loses power | A dip |
| 12 s | 7 servers are partitioned from 9, for 6 s | A dip of about 1.5 s |
| 25 s | All 16 lose power, and restart 3 s later | Back after 5 s |
| 42 s | A one-way partition, for 5 s | A dip of about 1.5 s |
| 58 s | All 16 lose power, and server 3 never returns | `status` named it; back right after `declare-lost 3` |

No call failed. `fieldlock check-history` passed all 1,068,651 calls with no undecided case.

## Throughput, first attempt

16 servers and 6 generator machines of 8 cores, 2,000 sessions, 200,000 to 500,000 preloaded files, one short run each.

| Offered files/s | Variant | Done | create p50 / p99 ms | stat p50 ms |
|---|---|---|---|---|
| 50,000 | Network threads, polling every 0.2 ms | 13,974 | collapsed | 797 |
| 25,000 | One thread, polling every 1.5 ms | 24,870 | 33 / 125 | 18 |
| 25,000 | Network threads, 1.5 ms | 24,914 | 33 / 145 | 19 |
| 25,000 | Network threads, 0.7 ms, huge pages | 24,914 | 31 / 151 | 16 |

The limit for a create was about 24 ms, so no rate counted. An uncached stat took three idle round trips, and nothing
in the server changed that. The tunnel's processes used 1.1 to 2.3 cores of each machine, each of them 30 to 80% of a
core, so it is close to its packet limit at 25,000. The generator machines were the busiest; more of them were not
tried. The authority's thread on a hot server was about half busy at 25,000, so without the tunnel it would be the
next limit, near 50,000. Reaching 100,000 needs a server's shards on several threads.

Network threads showed no gain in these runs, because the node's thread was not the limit.

A wrong reading on the way: `top -H` showed each server's main thread at 99%. It reports the whole process on that
line; `/proc/PID/task/PID/schedstat` gave 50%.

## Throughput with 24 generator machines

16 servers of 8 cores and 24 generators of 4; the manual had the resulting figures. They are from commit
816c092, except these from 77a12a5: the main job's 45,846 and 76,207, `many-sessions` at 43,879 and 29,778, 604,000
creates/s, 402,000 stats/s and the run with 20 million files. The fix of the grant table between the two showed no gain in
runs of 10 s; the spread between runs is larger. All comparisons below are single runs of 5 or 6 s, with 2,000 sessions and
200,000 preloaded files.

With more generators, 50,000 offered no longer collapsed, and no generator machine was more than 65% busy.

### Real-time priority and poll intervals

The guess was that the tunnels' packet rate limits throughput, and that fewer, larger frames would raise it. A prototype
set each loop's poll interval separately, and could derive the peer loop's from TCP's least round trip (about 1 to 2 ms
here). The derived interval was never run, because fixed ones did not win.

| Variant | 30,000 offered: create p50 / p99 ms | Job p99 | 100,000 offered: done |
|---|---|---|---|
| Default: real-time priority, 0.2 ms | 31 / 74; 28 / 83 | 212; 225 | 86,594; 64,725 |
| `realtime_threads = false` | 32 / 84 | 245 | |
| Peer loop 1.5 ms | 32 / 92 | 281 | |
| Peer loop 1.5 ms, client loop and generators 1 ms | 27 / 66 | 184 | 56,906 |
| All server loops 1.5 ms, generators 1 ms | 29 / 56 | 167 | |
| No network threads, 1 ms, generators 1 ms | 25 / 56 | 163 | 46,352 |
| No network threads, 2 ms, generators 1 ms | 27 / 56 | 172 | |

Real-time priority neither helped measurably nor starved the tunnels, so the default stays. Pacing every loop, the
generators' included, cut a server's packets by up to 30% and the p99 by a quarter. It left the p99 at twice its limit,
and both runs at saturation were slower. Pacing only the peer loop, which is all that the prototype's measurement could
drive, gained nothing. The interval stays fixed.

No rate can count here: at 1,000 files/s a create already has a p50 of 13 ms and a p99 of 48 ms, and an uncached stat 6 and
17 ms.

### The slowest server sets the rate

In most overloaded runs the same two machines had a full `Node` thread while the others had 20 to 40% to spare. One of them
was about a third slower than the median in a fixed loop, and the host took 13 to 24% of the other's time. `create-only` did
238,000 and 291,000 when the directory's 8 servers included one or both, and 505,000 when they included neither. Servers
outside the directory spend 30 to 45% of that thread on sessions and as followers, which the directory's own servers also do.

Two remedies remain untried: moving a shard's leadership away from a server whose delay stays high, and running sessions and
shards on separate threads. The cores are there: at saturation a server's machine is about half idle.

### Admission control costs goodput near the peak

Overloaded runs often slowed from second to second. At 70,000 offered:

| Policy for a lasting overload | Files/s | First and last second | Job p99 | Bystander p99 | Directory statistics p99 |
|---|---|---|---|---|---|
| Default: target delay 3 ms, least total window 48 | 58,072 | 62,000; 49,000 | 6,778 ms | 188 ms | 352 ms |
| 10 ms and 1,024 | 65,763 | 68,000; 58,000 | 3,892 ms | 415 ms | 1,061 ms |
| Windows open only at a delay of 1 s or a burst | 67,277 | 67,000; 65,000 | 1,955 ms | 856 ms | 2,617 ms |
| | 67,912 | 69,000; 68,000 | 2,198 ms | 491 ms | 2,852 ms |

The default protects bystanders and loses 14% of the goodput. A probable reason is that a slow machine needs about 3 ms for
an iteration with little work, so the window shrinks until batches are too small to be efficient. This may also be why a
crash at 40,000 files/s makes calls wait 6 s, against 1.6 s at 20,000; that was not tested. It is a trade-off with one run on
one side, so the policy stayed. Its target has since become relative to the unloaded latency ([overload.md](overload.md)).

### Uncached stats pay for grants

`stat-cold` reached a fifth to a third of its target, with `Node` threads over 90% busy. With 500,000 files (423,000 and
509,000 stats/s), over a third of a profile of that thread was grant and replica tables and their recalls. A shard grants a
key that is among its last 8,192 reads, and at 8,000 to 31,000 files in a shard a uniform scan often meets that test. The
clients' caches of 64 grants never use what they get. The profile predates the fix of the grant table's eviction, but the
one run after it was no faster; there the slowest machine was at 96% and the others at 55 to 75%.

### Not measured

- `gather-crash` and `hot-directory-steady` unlink the oldest file, which needs a single generator process. One machine's tunnel
  was full at 18,600 files/s and 150,000 packets/s, so the steady run used 12,000, and crashes used the main job. The time to
  exact totals when a crash coincides with the end of the load was not measured here.
- The steady run's lister had not finished its pass 30 s after the window, when the machines were released.

## After sessions learned to move

16 servers of 8 cores and 24 generators of 4 again. `figures-0.1-separate-machines.md` has the figures from commit 150393f. The
experiments below are on f00fd9f and patches of it. Before, the main job did 43,000 to 49,000 files/s at 50,000 offered, and
65,000 to 87,000 for 5 s at 100,000 offered. A crash at 40,000 made calls wait 6 s.

Sessions do leave the hot servers: within about 6 s each had under 5 of its 130. The other 8 then pass over 100,000 packets/s
each, and their tunnels' threads are the next limit, at up to 92% of a core.

### Latency is mostly the network's

A TCP echo between processes that do nothing else had a p99 of 6 ms when idle, and of 65 ms beside 50,000 files/s. It ran
with normal priority on machines that were 30 to 60% idle, so it includes their scheduling delays. The pipeline's depth and
the poll interval do not matter beside that. Two runs each, of 8 s at 50,000 files/s with 200,000 preloaded files:

| Entries in flight | Servers' poll interval | create p50 / p99, ms | Job p99, ms |
|---|---|---|---|
| 6, the default | 0.2 ms | 49 / 168; 48 / 168 | 375; 367 |
| 3 | 0.2 ms | 52 / 185; 61 / 146 | 419; 365 |
| 16 | 0.2 ms | 50 / 156; 56 / 150 | 350; 371 |
| 6 | 1 ms | 48 / 143; 56 / 208 | 340; 487 |

The p99 misses of `create-only` and `many-sessions` were not profiled separately. With 2,000 or 10,000 files/s, the main job's
create p99 was still 55 and 63 ms.

### The profile of the slowest leader

In one run at 80,000 offered, two hot servers each executed 129,000 mutations in the sampled interval. One used 4.3 s of
CPU with a mean event-loop delay of 3 ms. The other used 6.1 s, with a delay of 36 ms, and the run completed 72,783 files/s.
Its largest entries were the row cache's hash lookup (5.3%), `ResultTable::find` (3.9%), `memmove` (2.9%) and the kernel's
clearing of new pages (4.5%). No single fix gives the missing 30%.

Overloaded runs still slow down as they go, from about 100,000 in the first seconds to 58,000 in the worst. The cause was
not isolated.

`stat-cold` is as flat: the row cache's lookup has 9%, `memmove` 6% and the grant and replica tables about 6%. A stat costs
about 18 µs of `Node` time, on two servers together, and 2 million a second would allow 8. Both targets need several
`Node` threads in a server; the machines are half idle.

### Not kept: moving a hot shard away from a slow leader

A prototype transferred a server's busiest shard when its delay stayed above 4 ms and twice the median of the other busy
leaders. The target was the idle voter with the least delay, and the shard did not return during the load.

| 100,000 offered, 15 to 25 s | Files/s |
|---|---|
| No transfers | 89,980 |
| A transfer after 1.5 s | 46,019; 48,319 |
| After 3 s, with the next section's fix | 55,058 |

A transfer under overload stops its shard for about a second. The new leader replays the log, takes page faults for its
caches, and then gets the whole backlog at once. It is then the slowest leader itself, and sometimes loses all its shards to
elections. A useful transfer needs a target that warms its caches first, and a paced resend of the backlog.

### What the prototype found: quadratic lock queues

Profiles of those new leaders had 3 s in `LockOwner::release_all`, and up to 60% in `ShardInspector`. Operations without a
replica of the directory's ownership lock it on its own shard, which presumably made the long queue. Inserting an older
waiter and cancelling one each scanned the queue. The log of slow operations scanned every queue for each line, just when the
server was overloaded. The stalled server lost its shards, and the next leader stalled too, so that throughput was under
7% of the offered rate for 4 s.

A queue is now an ordered map whose waiters know their position, and waiters are indexed by client. Replaying the log
had also spent half its time ordering rows that it then dropped; it now sorts only those that remain. Those functions left the top of the
profiles. The fix's effect on a crash was not measured by itself.

### Other observations

- `rename-disjoint` did 65,177, 62,979 and 61,950 renames/s on f00fd9f, and 65,150, 58,554 and 58,046 on 150393f half an hour
  later. The rate follows the latency; four times the renamers did 110,000 or more.
- With the readers' 128 workers, one crash at 60,000 files/s left stats waiting 5.6 s, while no create took over 1.5 s. With 512
  workers and 75,000 files/s, the longest stat took 1.2 to 2.5 s, so that wait was mostly the generator's queue. The admins' 256
  workers are the likely cause of their 2.8 to 6.9 s; that was not tested.
- Without any fault, a saturated slow leader lost shards to elections once in the three runs of 30 s.
