# Rounds at light load

## Problem

A server sends in [rounds](link-batching.md), and one acknowledgement took a whole round. Every server acknowledges every shard's entries, so light load anywhere made each of a create's four hops between servers wait.
A study by a model delayed all frames to a round trip of 2.3 ms. A serial create took 7.7 ms on an idle cluster, 11.3 ms beside 3,000 creates/s, and 8.7 ms then without rounds.

## Options

| A round takes | Result |
|---|---|
| A fifteenth of the interval for each frame, as the whole interval of the token bucket | 8.9 ms in that study. It also shrinks the bucket to that share, so the next full round waits |
| That share of a token, with the bucket's depth unchanged | [Saturation on one machine](local-sockets.md) fell from 112,000 to 91,000 and 102,000 files/s. A loaded server has urgent messages for about half of its peers, so its rounds doubled |
| **That share for each message** | Chosen. A loaded server's rounds are whole, as before |

The first option failed `DeepTrees.SearchesDoNotMultiplyWhileTheCacheKeepsBeingEvicted`, with 21,285 messages against a bound of 20,480. That test counts all messages of a server with four peers, whose rounds had become almost four times as frequent. Proposals wait for rounds, so the likely cause is more log entries, each with its own
appends, and not more searches. A full round now has as many messages as the server has peers, up to 15. The count was 20,443 by frames, and is 18,537 to 19,150 by messages. The test is unchanged.

## Result

16 local servers with every frame delayed by 1 ms, in three alternating runs. The figures are the p50 / p99 of a serial create, in ms.

| | Idle | Beside 3,000 creates/s |
|---|---|---|
| Whole rounds | 7.7 / 8.3; 7.5 / 8.1; 7.6 / 8.3 | 10.9 / 13.3; 10.9 / 13.9; 10.8 / 13.4 |
| Charged by messages | 7.7 / 8.2; 7.8 / 8.5; 7.7 / 8.3 | 8.0 / 10.0; 8.0 / 9.5; 8.0 / 9.3 |

## Not built

| Idea | Projected gain | Why not |
|---|---|---|
| [Direct routing](direct-routing.md) for sessions with few calls | One of three round trips, and two of four waits for a round | A mount's create returns grants, and its rename gives them back. Those belong to the session server, so a direct call would need a lease on each leader, or the recalls that the grants had just saved |
| Followers acknowledge to the session server | One of six hops | The leader could no longer assume that nobody has seen an entry that it has not committed, which the snapshots of gathers rely on |
| A shard loop proposes just before its server's round | A quarter of an interval, or 3% of a create on separate machines | Too little for a second clock between threads |
