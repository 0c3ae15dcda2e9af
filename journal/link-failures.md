# Routing around failed links

## Problem

With packets dropped between two servers, both kept their quorums, so no leader changed. Every call that needed both
(a create in a fragment on one with the directory's authority on the other, a gather, a report of totals) waited until the
link healed. `totals` answered with an old count, and `cluster status` showed nothing. The simulator missed it because it
healed every link before the phase that must converge.

## Options

| Option | Verdict |
|---|---|
| Move leadership and sessions off one end | Not built. It costs a server's capacity, and fails when no server reaches all others |
| Use the relay grid of large clusters at every size | Not built. Servers in one row have no relay, other pairs have two, and it needs constant probes |
| Flood link states, or route requests | Not built. A server that is merely down would cause n² messages from each of its peers |
| Source routes, found on demand by bounded random walks | Chosen. Nothing is sent on healthy links, and a search has at most five walks of nine relays |

Detours lie below the mesh's sequence numbers. The mesh already tolerated a transport that loses, duplicates and reorders,
so its guarantee needed no new argument, and Raft, the router and `PeerLinks` did not change.

## Details that matter

- Silence is timed from the second unanswered frame. The first may be a reply, and timing from it would probe a healthy link
  after every idle period.
- If only one direction fails, the sender on it still hears its peer and notices nothing. It learns from the peer's search,
  and takes the reverse of that path. That costs one more probe interval.
- A link is reported only when its detour has worked for two intervals. A server that wakes from a pause answers all queued
  probes at once, and a relayed answer can arrive first.

## Results

Five servers on one machine with a load average of 60 on 32 cores, in a network namespace. Twenty sessions create, rename,
stat and chmod in a directory of 64 fragments. nftables cuts the link between servers 0 and 1 for 6 s. One run each; the
column for ef3157b had three servers.

| Cut | Slowest call, ef3157b | Slowest call, with detours |
|---|---|---|
| Packets dropped in both directions | 6.95 s | 0.53 s |
| From 0 to 1 | 6.98 s | 0.64 s |
| From 1 to 0 | 6.05 s | 0.60 s |
| Connections reset and refused | 6.16 s | 0.55 s |

Totals were exact within 0.06 s while the link was still cut. The cluster started in 1.9 s with that link cut.

Simulator seeds now cut links for good after the fault phase, down to a spanning tree. Seeds that change the membership do
not, because a server that leaves could be the only connection between two others.
