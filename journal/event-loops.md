# Several event loops in a server

## Problem

All protocol logic of a server ran on one thread. On 16 servers of 8 cores, that thread limited `hot-directory` and uncached stats
(782,000 a second), while most cores were idle. Two optional network threads took only the system calls off it.

## Design

Loop 0, the peer loop, keeps what costs per batch: peer sockets, Raft, the journal, the checkpointer. Every loop has the same other
components: a router, a session server with its cache, and a set of authorities. A layout only decides which loops get connections
and shards. One thread is the layout with one loop, not a second code path.

| Question | Choice | Rejected, and why |
|---|---|---|
| How does the peer loop route a message? | A 7-byte envelope with the source loop, the address and the size. The body is copied, never decoded | Decoding on the peer loop, which would cost it most of a call's allocations |
| Who knows a shard's loop? | Only its server: requests are addressed to a shard, replies to a loop | Announcing layouts, which a restart would make stale |
| How do loops learn link state and the request epoch? | A table of atomics that the peer loop writes | Snapshots in messages. They wake idle loops, and the epoch must never be older than a message that was just handled |
| How is administration passed? | Closures in the same ordered batches as messages | More message types, for a dozen rare calls |
| Who accepts connections? | The peer loop, which picks the session loop with the fewest | `SO_REUSEPORT`: a hash spreads few sessions unevenly, and the descriptor limit needs one count |
| What does a stalled loop do to its server? | After 500 ms the server sends and receives no frames | Giving up only that loop's shards and sessions. Silence reuses the tested handling of a paused process, and also bounds the queues to the loop |
| Memory budgets | Divided by the number of session loops, by four at most | Shared atomic budgets, whose waiters would need wake-ups across threads |

None of the rejected options was built. The watchdog counts its own ticks instead of time; otherwise each `SIGSTOP` would
count as a stall, and drop the frames that had queued meanwhile.

## Grants

A holder is (server, loop, incarnation). A reassertion carries the loop count of its process, and a new authority waits for that
many loops of one incarnation. The journaled holder rows still name servers, so the stored format is unchanged. A restart with fewer loops needs
no new rule: the remaining loops already report the lease of the earlier incarnation.

`models/leases.pml` has both mistakes as broken variants, `ACCEPT_FIRST_LOOP` and `FORGET_REMOVED_LOOP`. It models the other loops only by
when their answers end the wait. The scenario `Loops.ANewAuthorityWaitsForTheGrantsOfAPausedLoop` fails when the first mistake is put into the code.

## Measurements

16 servers of 8 cores on separate machines; single runs of a few seconds. Other changes of the same release are in all rows.

| Session loops, shard loops | `hot-directory` files/s, overloaded or at 180,000 offered | `stat-cold` stats/s |
|---|---:|---:|
| 0, 0 | 95,000 | |
| 2, 2 | 171,000 | |
| 3, 2 (the default) | 179,000 | 2,196,000 |
| 2, 4 | 182,000 | |

The last three rows are equal within the noise. With the default, the busiest peer, session and shard loops used 0.34, 0.6 and 0.74 cores in
`hot-directory`, and 0.4, 0.93 and 0.4 in `stat-cold`. Stats are therefore limited by session loops, which is why they get the odd core.

Three servers on one machine of 32 cores, without real-time priority; three alternating runs of 2 s, median (worst). "Before" is 407ebcd.
The other rows are 7d2a1eb, which also has whole-path resolution and stems, and lacks the later work on the cost of a call.

| Threads | `stat-cold` stats/s | `create-only` creates/s, overloaded | One uncached stat, p50 ms |
|---|---:|---:|---:|
| Before, one thread, 2 cores for each server | 330,000 (309,000) | 259,000 (252,000) | 0.24 (0.28) |
| One loop, 2 cores for each server | 257,000 (238,000) | 203,000 (173,000) | 0.25 (0.25) |
| Before, with two network threads | 380,000 (307,000) | 285,000 (266,000) | 0.44 (0.47) |
| 2 session loops, 2 shard loops | 510,000 (498,000) | 539,000 (440,000) | 0.39 (0.44) |
| 3, 1 | 605,000 (595,000) | 303,000 (277,000) | 0.39 (0.41) |
| 3, 4 | 507,000 (469,000) | 638,000 (515,000) | 0.45 (0.46) |

**One loop was 22% slower than before, which misses the goal, and the cause is not isolated.** Whole-path resolution is a suspect for stats,
because these clients keep evicting their paths. The ranges of the creates overlap (173,000 to 269,000 against 252,000 to 274,000), and the
host took CPU time from the new version's runs. Four shard loops gave 2.1 times the creates of one. They lowered the rate of stats, whose
session loops were saturated.

Frames between servers, for each server and second, in the simulator (8 servers, 3 clients each), before frames were sent in rounds:

| Calls/s of each client | One loop | Six loops |
|---:|---:|---:|
| 0 | 120 | 120 |
| 2 | 195 | 208 |
| 20 | 379 | 402 |
| 500 | 3,758 | 3,569 |

The 6% at light load is probably the renewals of the further holders.

## A wrong guess

The delay that a server reports was at first the longest of all its loops. One slow session loop then made every other server limit its
calls to that server's shards, which that loop never handles. Now only the fastest session loop counts for other servers.
The simulator shows the difference (`ASlowSessionLoopLimitsOnlyItsOwnSessions`); it was not measured on machines.

## Not done

- **Scheduling classes.** With session and shard loops, heartbeats and votes no longer wait behind calls. Renewals and recalls still wait for one
  iteration of each loop that they pass. A recall must not overtake the reply that carries its grant, so only messages to the
  authority could go first, and that gains nothing until a loop also flushes in the middle of a batch.
- **Moving sessions between loops.** Connections are balanced by count, not by load.
- **Work that still has one thread:** the checkpointer took 18% of a server's processor time in `create-only`, as much as a shard loop of two.
