# Throughput per server in a large cluster

## Problem

`scale-out` at 256 servers should reach 60% of the throughput per server at 16. It reaches 24%; `docs/scale.md` has the
runs. No call failed in them, and the sampled servers' machines were evenly busy.

| Servers | Jobs/s per server | `fieldlockd`, % of one core | Tunnel's processes | Idle, % of both cores |
|---|---|---|---|---|
| 16 | 5,508 | 58 to 70 | 60 | 15 to 21 |
| 64 | 3,186 | 40 to 58 | 65 to 78 | 11 to 23 |
| 256 | 1,308 | 33 to 43 | 72 to 81 | 7 to 21 |

The tunnel does more work for a quarter of the jobs, and `fieldlockd` spends 2.6 times as much on each job. The likely
cause is packets: a session server's requests spread over 255 peers, so few share a frame, and the replies return to a
client one by one. Frames were not counted in these runs. The simulator shows the same trend in `docs/scale.md`.

## Options

One run each, of 6 or 8 s. The commit "Try limits on frames and polls in large clusters" has the code, and the next one
reverts it. Those at 256 servers ran while 616 machines were joining the network, which delayed some set-ups by 30 s or more.

| Servers | Variant | Jobs/s | Against the median |
|---|---|---|---|
| 64 | 4 times the sessions | 191,348 | -6%, and `set_size` p99 rose from 0.2 to 2.1 s |
| 64 | Servers poll every 8 ms, clients every 4 ms | 218,667 | +7% |
| 64 | At most one frame of requests and replies to a peer every 21 ms | 40,237 | -80%. Not explained |
| 256 | The same | Did not finish | The first process did 3,590 jobs/s, against 2,900 without |
| 256 | One frame every 51 ms, 3 times the sessions | Did not start in 60 s | |
| 256 | Servers poll every 15 ms, twice the sessions | 477,791 | +43%, with `set_size` p50 at 273 ms instead of 176 |

None was kept. The best is still only 34% of the figure at 16 servers, and it adds its interval to every hop. A limit
per peer cannot batch much either: at 60% a server would have about 60 messages a second for each peer.

Not built: forwarding through a grid of 16 by 16 servers. Each server would have 30 peers, as in a cluster of 31, for one
more hop and twice the messages. It is the only option here whose batches do not shrink with the cluster's size. On a
network without a tunnel a packet costs less, so the ratio should be better there; that was not measured.

## What else appeared only at scale

- The benchmark's recount was serial (`generator-processes.md`).
- In the slow-operation logs of 64 servers, one journal's syncs averaged 420 ms and the next ones' under 90. Its shards collect the
  calls in flight, which may be why more sessions gained nothing.
- At every cluster size, some reads of a hot directory's statistics waited over 500 ms for a transaction's lock,
  probably that of a split. A gather did wait for every prepared split on any of its shards, of any directory, so it
  inherited the stalls of the split's three journals. Splits move no counters, so it now only adds the split's
  destination to the shards that it asks. These runs were not repeated.
- Partitioning 32 of 256 servers wrote 12,000 lines of "the connection is silent" to the servers' logs, one for each
  end of each connection.
- On 1,000 machines nothing else broke: the first run finished, with 744 generator processes, whose windows began
  within 0.25 s. The history checker's first sweep left 4,140 cases undecided, and its second sweep decided them.
