# Bug: on a slow network, a slow server keeps its shards

State: open. This is a diagnosis from the logs of one run and from the code. No fix was tried, and no counter of that run was kept.

## Symptom

2,000 mounts offered 35,000 files/s to 16 servers, whose hosts took up to half of the CPU time. A bare TCP echo had a median of 15 to 19 ms and a p99 of 255 to 338 ms. In the fourth second, server 5 was killed, server 6 was slowed to a tenth,
and 20 mounts were paused. No call failed, but the rate fell to between 200 and 8,000 files/s for the remaining 18 s.

| Seconds after the fault | The servers' logs |
|---|---|
| Before | Jobs already take 0.6 s at the median, and writes are logged as slow |
| 1.2 | Server 5's four shards have new leaders. No log shows its return |
| 1 to 11 | Server 6 still leads its four shards, of which at least one is hot. Most logged calls wait for its shards 6 and 22, and each session server has up to 2,100 slow calls a second |
| 11 | Its watchdog finds a stalled loop, so it falls silent, and its shards move by elections |
| 13 | Server 4, whose shard gets the directory's stats, stalls too, for about 1 s |
| 11 to 18 | Renames and creates wait for the locks of names that other renames hold. Few logged calls are writes |
| 24 | Server 6 gets its shards back |

## Cause

**Server 6 kept its shards for 11 s, and the logs show no degradation.** A verdict needs a round trip of 5 times the median in 4 of 5 seconds, and would have moved the shards after about 5 s. Commits took 30 ms in the preceding run, so the
limit was probably 150 ms or more, which a server that runs in every 200 ms does not reach. The rule was tested only where a healthy round trip is about 1 ms.

Every process of a mount soon has a call on a slow shard, so the whole job runs at that shard's rate. The logs do not point to packs or the store. The last 7 s are not explained: they have a failover with 40,000 waiting callers, a second stall and the paused
mounts together, and the run ended too early to show whether it recovers.

## Proposed fixes

1. Find a server slow also if its round trip exceeds the median by a fixed time, such as 3 times `slow_server_ms`, and is twice the median. Overload of all servers still degrades none.
2. Let a server report how late its own timers fire. That does not depend on the network, and its peers can compare it as they do disk reads.
3. Count a stall of the watchdog as a relapse, so that the shards return only after a probation.
4. Run the simulator's slow servers at a healthy round trip of 30 ms, and log each degradation.

## Uneven sessions

In the preceding run the servers had 0 to 306 sessions, against a mean of 125. Those with the fewest had mostly redirected the most. A server redirects while its latency is 15% above the median, to any server in the faster half, and no rule looks at the
count of sessions. A server whose host takes its cores stays slow without sessions, so it gives all of them away. No thread was saturated, so this did not limit the rate. A bound of about 1.5 times the mean for a target would need the count in the heartbeats.
