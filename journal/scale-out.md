# Throughput per server in a large cluster

## Problem

`scale-out` at 256 servers should reach 60% of the throughput per server at 16. It reached 24%: 5,508, 3,186 and 1,308 jobs/s
at 16, 64 and 256. The machines had 2 cores, and a tunnel that costs CPU for each packet. Counted in one later run each, as
the mean of a server:

| Servers | Relays and rounds | Jobs/s | Frames to servers per job | To clients | Packets in and out | `fieldlockd`, cores | Machine, cores |
|---|---|---|---|---|---|---|---|
| 16 | No | 6,020 | 0.62 | 0.86 | 3.1 | 0.62 | 1.57 |
| 64 | No | 3,394 | 1.96 | 0.96 | 6.4 | 0.48 | 1.67 |
| 256 | No | 1,071 | 6.2 | 1.49 | 19.4 | 0.37 | 1.69 |
| 64 | Yes | 5,300 | 0.35 | 0.59 | 2.0 | 0.57 | 1.35 |
| 256 | Yes | 3,828 | 0.70 | 0.66 | 2.8 | 0.53 | 1.34 |

Without relays, a machine handled 18,000 to 22,000 packets a second at every size, so packets per job set the rate. At 256
a frame had 1.8 messages, and 2,300 of 10,500 sent packets a second carried no frame: mostly TCP acknowledgements.

Latency also made messages of its own. A request that is unanswered for 100 ms makes the router probe the leader and a voter.
Among 1,024 shards nearly every request is alone on its route, so there were 858 probes a second, which were 42% of the
requests.

## Limits on frames and polls, which failed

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

The 80% loss was not examined again. The probes are a likely part of it.

## Relays and rounds

`docs/design/scale.md` has the rules, and `figures-0.1-separate-machines.md` the final runs. One run each, of 8 to 15 s, in jobs/s per server; 5,300 is a median:

| Variant | 64 servers | 256 servers |
|---|---|---|
| Direct frames, sent at once | 3,394 | 1,071 |
| Rounds without relays | 4,608 | 1,820 |
| Relays, and rounds only for frames to servers (1) | 4,031 | |
| Also for proposals, journal syncs and frames to clients | 4,800 (1) | 3,612 |
| The same, with an interval of 40% of the round trip, not 67% | | 3,276 |
| The same, with 85% | | 3,134 |
| Syncs at once, 85% | | 3,571 |
| **Syncs at once, 67%** | 5,300 | 3,703 |
| Syncs and proposals at once, 67% (2) | | 2,880 |

(1) With a bug that discarded some answers to probes, so that 5 to 11% of the frames went directly.

(2) A change of leader stalled the first 4 of its 8 s; the last seconds were as fast as the chosen variant.

All variants with rounds add six round trips to the timeouts for probes and repeated recalls, which cut the router's probes
at 256 servers from 858 to 171 a second. Relays without rounds, and those timeouts, were not measured by themselves.

Rounds about halved the frames to clients, and all but removed separate TCP acknowledgements: both ends of a link send at about
the same rate, so an acknowledgement leaves with the next frame. At 256 servers, 5,226 frames a second took 5,494 packets.

Within a round, sending to servers before clients should have shortened six waits and lengthened one. It gave 3,886, 3,913
and 3,986 against 3,922, and was reverted: the commit "Try sending a round's frames to servers before those to clients".

### Decisions

- **Whole frames are relayed, and each pair has one sequence for all channels.** The protocol assumes only that messages
  between two incarnations are not duplicated or reordered, and that a loss is noticed: a recall must not overtake the reply
  that granted its key. The receiver already dropped old frames, so a change of route is one more loss. Relaying only small
  messages would let a listing overtake them and cause such losses all the time.
- **Links are probed, not paths.** Most frames are replies, which nothing answers, so silence on a path means nothing. And a
  server that is down for hours must not cost each of its pairs a timeout again and again.
- **The interval follows the round trip.** A fixed 10 ms would suit these machines, and would ruin the latency limits on a
  network with a round trip of 0.2 ms. Rounds were not measured on such a network.
- **Only a busy server relays.** Probes on 2 sqrt(N) links would make idle traffic grow with the cluster.
- **Relays do not always pay.** They save frames only if a round has more messages than the server has links. In the
  simulator, with a one-way delay below 0.5 ms and 400 calls a second for each server, they raised a server's frames
  from 2,009 to 2,702 a second at 64 servers, and from 3,004 to 4,003 at 256.
  Testing that condition needs the round trip before any link is probed; it was not built.
- **Small clusters are unchanged,** although rounds might gain there on this network too. That would lower the ratio.

### The limit now

The ratio was 63% on one set of machines and 59% on another with a newer build, where 16 servers gained 11% and 256 only 3%.
At 256, latency limits the closed loop. A write makes eight hops, six of them between servers; the probes' round trip is about
17 ms under load, and a round 11 ms. Shorter rounds add packets faster than they save time. Twice the sessions gained 20% at
256, and 25% at 16, where the offered rate was nearly reached.

Skew remains. In two runs the busiest server sent 2.8 and 7 times the mean number of replies, probably while the
others filled their replicas of a popular directory's files. About 43 calls a second and server took over 500 ms.

### Renewals

A server that uses all 1,024 shards sends 1,280 renewals a second and answers as many. That is about a seventh of its
messages, and they travel in existing frames, so they were left alone. The root's authority still answers every server;
`many-servers.md` says why there is no tree. Relays cut its frames among 1,000 simulated servers from 4,726 to 2,966 a second.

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
