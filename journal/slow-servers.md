# Degrading slow servers

## Problem

An independent test, by a model, stopped one of five servers for 180 ms in each 200 ms. The cluster kept 12% of its rate, against 135% with that server killed. With hung disk reads, 17 of 64
directories could not be listed while every server reported ready. Leadership moved only for an election timeout, a slow sync or a stalled checkpoint. `move_slow_leaders`
([leader-balance.md](leader-balance.md)) left the rate at 10%, because it moved only hot shards, and only to a nearly idle server. It is deleted, with its warm-up of the target.

## Options

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Who judges | The peers, by majority | The server itself: a stopped process sees all its peers late, exactly as if they were slow. A coordinator: it needs a commit, and can be the slow server |
| Round trips | The heartbeat echoes the most delayed report since the last echo | The latest report, as the mesh's trailer does: a server that wakes reads two heartbeats, and the latest hides the wait |
| Statistic | Means of 1 s, of which 4 of 5 must be outliers | A median misses a link that loses packets, where a minority of samples take 200 ms. One mean over 3 s lets a single stall count as three slow seconds |
| Load | A hot leader is compared with similar leaders, or gets a limit three times as high | The loop delay in each frame: it is the length of the work queue, so saturation would degrade the hot leaders one after another |
| Disk reads | The time of each `pread` on a read thread | The time of a job: a scan over tombstones takes 450 ms on a healthy disk |
| Flapping | The successor delays the return of each shard | A probation on the flapping server, which forgets it at each crash |

Slow session and shard loops are not measured. The watchdog's poll could time them, but a busy loop of a starved host would then look slow, and a false degradation moves every shard of a server.

## Planned stops

SIGTERM is one more cause of degradation, so transfers and redirects needed no second mechanism. That leaves the server leases: a write of a key that the stopped server had cached waited 1.5 s.
A holder now releases a shard's lease once none of its clients holds a grant there. Waiting for paused clients would gain nothing, because the writers wait for the same lease either way.

## Slow links

Comparing a link's passive samples with a few probes through a relay would be unfair: the worst of thousands of frames loses against the mean of five probes whenever the peer is slow. So pairs of probes leave
together, and a slow peer delays both alike. The simulator models loss as TCP shows it, as a delay of 200 ms for a frame and those behind it.

## Results

The directed simulator tests require 80% of the calls and at most three times the p99, from 10 s after each fault begins. They pass, and so do 700 seeds of `gray-failures`. They found two mistakes in the first
baselines, both of which degraded healthy servers: the median included the stale samples of a dead server, and an interval without reads counted as a fast one.

Real servers ran once, in a development build, on a machine with a load average of 113 to 148. That starvation degraded no healthy server, but the healthy p50 was 80 ms, so the ratios say little.

| Script | Result |
|---|---|
| `slow_server` | 95% of the rate, 0.9 times the p99 |
| `slow_link` | 94% of the rate, 1.9 times the p99 |
| `hung_reads` | All 64 directories were listed after 4 s |
| `planned_restart_is_a_failover` | Failed: the longest calls took 433 to 1,150 ms, against 431 ms without a restart. The target of 150 ms is met only in the simulator |

### On an idle machine

Release build of 03125e6f on 32 cores. The first three rows are `PRELOAD=500000 scripts/measure-faults`: the main job at 50,000 files/s on 16 servers. `;` separates runs. No run had a violation.

| Fault | Result | Target |
|---|---|---|
| None | Bystanders' p99 8.1 ms, longest call 30 ms | |
| A hot leader runs a tenth of the time | 49,980; 50,037 files/s, with a bystanders' p99 of 4.8; 5.1 ms | Met. But see [slow networks](bug-slow-server-on-slow-network.md) |
| Two planned restarts of a hot leader | The rate holds, but the longest call takes **1,545; 1,529 ms** | 150 ms: missed |
| `planned_restart_is_a_failover`: 5 servers, 1,000 files/s | Passed. The last two restarts had longest calls of 19 and 25 ms | Met |
| `scripts/measure-overload revokes` | Bystanders' p99 6.1 ms, against 5.5 without the storm | Met |
| `cold_scan_starves_other_reads`: 0.2 ms a read, 3 servers with one shard loop each | 45,858 stats/s in all. The script failed: other stats had a p99 of 82 ms, against 21 with a warm cache | 30,000 for each server, and 3 times: missed |

In the first run with restarts, creates and stats took up to 0.4 s, and changes of existing files one lease. So some grant was not released, perhaps one of a reader that had not moved within the 1 s of the redirects.
The 0.4 s may be the successor's replay of its log. Neither was traced.
