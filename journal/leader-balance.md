# Moving hot shards off slow and crashed servers

The balancer and its option `move_slow_leaders` are deleted. See [slow-servers.md](slow-servers.md).

## Problem

Machines of one cluster differed in speed by up to 2 times, and the slowest leader of a hot directory set its rate. A prototype
that moved the shard halved the throughput ([separate-machines.md](separate-machines.md)): the target replayed its log with cold caches, took the whole
backlog in one iteration, and sometimes lost its elections meanwhile.

## What differs from the prototype

| Cause of its failure | Now |
|---|---|
| The backlog stalled Raft | Only servers with shard loops take part, so Raft has its own thread |
| The move took a server's whole share of the directory | It takes one loop's share |
| A long replay | The transfer follows a checkpoint of the target |
| Cold caches | The target first looks up the keys of the latest entries. Most are absent from its store, as they were on the leader, so this also builds the directory's range filter. The row cache starts empty |
| The whole backlog at once | A new authority starts it in growing batches, after a crash too |

The signal is a loop's delay. Utilization was rejected on paper: a loop with small batches is nearly always busy long before
it is saturated, whereas the slow leader of that run had a delay of 36 ms against 3 ms.

Delay cannot tell a slow machine from a shard that would overload any loop. So a shard moves twice at most while its load lasts.

## Pacing at the authority

The [work queue](work-queue.md) has since replaced this pacer.

Routers could release their parked requests slowly, but none knows the capacity or the number of other routers, and a window could
deadlock, because a request in flight can wait for a parked one. The authority's iterations are the natural clock. Batches must grow, or a lasting overload would keep a queue that admission
control does not see. Requests that wait for the recovery of grants still resume together.

## After a crash

No new mechanism was needed. The order of candidates is pseudo-random for each shard, with hot leaders last, so a server's several hot shards
scatter. A server with one shard loop has one hot shard for each directory, which goes to one successor.

Independent orders collide, though. Now the shards of a server share one pseudo-random order and begin at different quarters of it. These shares are
enumerated from the order function, over every crashed hot server and position of the directory, and not from runs:

| Servers, copies, hot servers | Hot shards | Outcome | Before | After |
|---|---|---|---|---|
| 3, 3, 3 | 2 or 4 | All go to one server | 50%; 33% | 0%; 0% |
| 5, 5, 3 | 2 or 4 | The same | 57%; 20% | 50%; 0% |
| 16, 15, 8 | 2 | The same | 13% | 6% |
| 16, 15, 8 | 4 | They go to four servers | 43% | 77% |
| 16, 5, 8 | 2 or 4 | All go to one server | 16%; 0% | 26%; 2% |

The remaining collisions come from skipping hot leaders. Two shards that meet on an idle server run on different loops there.

## Evidence

`LeaderBalanceTest` slows one of a directory's three simulated servers. Its two shards go to two idle servers with two transfers, and
return after the load. Nothing moves if all three are slow. 600 random seeds with all faults offered 28 shards and violated no promise.

Six real servers with two shard loops ran `create-saturation` on one machine, beside other work at a load average of about 100. A build
without the delay thresholds forced moves. In three runs, 11 moves stopped their shard for 56 to 218 ms, most of it
between the election and the end of recovery, and the rate did not fall as it had with the prototype.

With the real thresholds and one server's shard loops confined to one CPU, one of five runs moved a shard, judging by the threads' CPU times. In
that run the p99 then reached 2 and 4 s for two seconds, and the rate was about 300,000 creates/s afterwards, against 360,000 before. The cause was not found; a run
without a move also had a p99 of 2 s.

The gain in throughput on machines of different speeds, and that of the warm-up or the pacing by itself, was not measured.

## On separate machines

Commit afeef1d, 16 servers of 8 cores, `hot-directory` at 220,000 files/s for 8 s, in alternating runs. The create p99 was 277, 102 and 145 ms
without `move_slow_leaders`, and 526, 148 and 315 ms with it. Both completed over 99% of that rate. The option made the p99 worse in all three pairs, so it stays off.

The likely reason is inferred, not traced. Both sides completed the offered rate, so no leader set the rate and a move had nothing to gain. A move
starts after 2 s and stops one of 16 hot shards for 56 to 218 ms; with the backlog, two or three moves touch about 1% of the creates of 8 s, which is
the p99. The option can pay only in a long run that one server's shard loop limits, and no such run has been made. `LeaderBalanceOptions` is now off too,
and the simulator enables it in every seed.
