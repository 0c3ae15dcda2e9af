# Background traffic in a large cluster

## Problem

At tolerance 1, `fieldlock-simulate --traffic` counted the frames that one server sent per second:

| Servers | Idle before | Idle after | Load before | Load after | Crash before | Crash after | Idle after load, before | and after |
|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| 16 | 198 | 166 | 428 | 398 | 416 | 380 | 302 | 156 |
| 64 | 667 | 167 | 941 | 349 | 948 | 339 | 840 | 168 |
| 256 | 2,555 | 167 | 2,876 | 376 | 2,920 | 374 | 2,780 | 169 |
| 1,000 | not finished | 167 | | 415 | | 412 | | 170 |

Idle messages went from 308, 776 and 2,664 to 276, and idle bytes from 8,420, 24,534 and 91,574 to about 8,000. The old
code at 1,000 servers was stopped after several minutes of CPU; its idle rate projects to 10,000 frames per second. On real
sockets it also kept 499,500 connections.

## Changes, and what each gained

| Change | Gain |
|---|---|
| Status goes to group members, two adjacent ids and one random contact | The whole idle column |
| Replicas that are unused for 2 leases are dropped | Renewals had continued forever: 104 to 225 frames per second after the load |
| Connections on demand; a keepalive only answers a frame | 96 processes had 690 connections when idle, of 4,560 pairs. A periodic keepalive would have cost 6.7 frames per second on each connection that load had opened |
| Totals reports count toward splitting a fragment | The busiest of 1,000 servers, which had accounted all 1,000 children of the root: 11,056 frames per second before, 4,726 after. The load of the second run also created files in the root |
| A request on a route that was silent for a lease probes a voter after 10 ms, not 100 | See below |

Renewals at half the rate, and their deferral, were not measured separately.

## Options that were rejected

- A contact that changes at every heartbeat spreads a membership fastest, but costs ten TLS handshakes per second.
- The coordinator could push each membership to all servers. That sends 1,000 copies from one server, and does not
  reach a server that was down during the change.
- One connection for each direction needs no tie-break between simultaneous connects, but acknowledgements of TCP could
  no longer travel with replies, which would have slowed the default cluster.
- Renewals through a tree would take the remaining linear term off the root's authority. It is 3,300 frames per second at
  1,000 servers, and each level would shorten the lease, so it stays.

## What only real processes showed

96 servers in 4 racks ran `scale-out` at 2,000 jobs/s, with a tenth of its preload, on a busy 32-core machine. After
SIGKILL of one rack no call failed and the longest took 1.5 s, but p99 stayed near 112 ms for 19 s, against 20 ms before.
A new leader is announced only to holders, so every other server paid the 100 ms silence timeout at its first request
to each of the 96 moved shards. With the earlier probe, p99 was 21 to 27 ms from the third second on. The simulator's
clients had used too few directories to show it.

The first seconds of the first run had a p99 of up to 344 ms, while about 4,000 connections were opened. `cluster start`
took 4.8 s, `cluster status` 0.6 s, and adding a 97th server 7.4 s. `cluster init` for 1,000 hosts took 11 s and wrote 32 MB.

## Shard count

The default had been 4 shards for each initial server, so a cluster that started with one server could never lead on
more than 4. It is now at least 32, which gives each of 16 servers two. The depth to which a fragment splits had been
fixed when its authority started; it now follows the membership.
