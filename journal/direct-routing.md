# Forwarding, or direct routing of mutations

## Problem

A mutation passes through the client's session server, which costs a hop, two frames at most, and a routed request. A client
could send it to the shard's leader instead.

## Options

1. **Chosen:** one connection per session, and the session server forwards in batches.
2. Direct routing: commit `dfcea27`, reverted by `49dcf92`. A session learns a directory's fragments and their leaders
   from one `locate` call, opens a connection without a lease to each leader that it needs, and sends mutations there. Reads
   stay on the session server. Routes are hints, so the servers are unchanged. It handles no stale route and no lost
   connection, and the leader still passes the request through its own router.

## Runs

The commands are in `trade-offs.md`, and `lock-granularity.md` describes the build. Three runs, in ascending order.

| Load | Figure | Forwarded | Direct |
|---|---|---|---|
| Hot | create p50, ms | 5.3, 5.6, 6.1 | 5.6, 6.7, 8.9 |
| | stat p99, ms, with the connects | 6.6, 7.1, 8.1 | 29, 29, 95 |
| | Event loop CPU per file, us | 517, 517, 530 | 484, 496, 503 |
| | Frames to clients per file | 3.9, 4.0, 4.3 | 4.0, 4.0, 4.2 |
| Create | create p50, ms | 3.8, 3.9, 4.4 | 2.9, 3.7, 5.2 |
| | p99 in a median second, ms | 10, 12, 18 | 7, 14, 15 |
| | Client connections | 200 | 1,698 |
| Hot, saturated | Files/s | 50,610, 54,435, 63,664 | 28,410, 29,370, 31,908 |
| Create, saturated | Creates/s, thousands | 355, 372, 409 | 130, 200, 213 |
| | Event loop CPU per create, us | 32, 35, 35 | 45, 50, 79 |
| | Client I/O CPU per create, us | 14, 14, 15 | 28, 30, 39 |
| | Frames to clients per create | 0.51, 0.52, 0.52 | 0.69, 0.75, 0.94 |
| | Frames between servers per create | 0.64, 0.65, 0.67 | 0.21, 0.28, 0.60 |

## Why forwarding wins

- The hop is small beside a commit of 3 to 5 ms, and the latencies overlap at moderate load.
- Frames between servers carry many sessions' requests. A direct frame carries one session's requests for one server, so
  the frames that are saved are the cheap ones.
- The socket and TLS work of the clients moves from all 16 servers to the 8 that lead the hot directory, which are the
  bottleneck.
- Opening 1,500 to 1,700 connections delays the first second by 300 to 600 ms. A projection: 40,000 sessions would hold
  40,000 connections on each of those servers, instead of 2,500.

The saturated figures overstate the loss for a real site. The generator's six I/O threads were at 5.0 to 5.9 cores on both
sides, and a site's clients have their own machines. No run had more threads. Direct routing could also win where the network's
round trip is as long as a commit, which was not measured.
