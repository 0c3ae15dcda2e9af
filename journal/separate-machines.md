# Runs on separate machines

The machines were virtual, with traffic through user-space tunnels and an idle round trip of 4.6 to 5.7 ms.

## Rejoining after the loss of 7 disks

On one machine, killing 7 of 16 servers under 10,000 files/s and restarting them empty made requests wait 19 to 24 s
(four runs, with other work on the machine). Nothing was lost. 330 snapshots started within 4 s; syncs slowed, quorums
were lost, and 134 elections followed. The only limit had been four transfers per leader and follower.

A fixed byte rate was rejected: one that is gentle here would never catch up a server with billions of files. Each
server now sends at most four snapshots at once, under a budget that halves whenever its commit latency is twice what
it was before the transfers, and doubles while nothing commits.

With that, on 16 machines of 4 cores, 2 million files and 5,000 files/s: 7 machines lost power, the hot directory's
among them, and restarted with empty disks. The longest wait of a call was 2.1 s, all 7 were up 13 s after their
restart, and 9,363,137 checks found no violation (one run, commit da07169).

**The snapshots were not the main cause.** With the throttle, the run on one idle machine at 10,000 files/s still waited
14 and 18 s, and throughput fell before any server had restarted, with half the cores idle and no extra election. Voters
were preferred in ring order. A directory's shards are on adjacent servers, so when those 7 failed, one server took all
their shards and its thread was the limit, near 5,000 files/s; the run above had just fit. With the order after the
preferred server pseudo-random, the same run had a longest wait of 2.1 s and was back at full rate after 2 s (one run).
The throttle's gain by itself was not measured again.

## Power loss and clock steps

One run of `hot-directory` at 1,000 files/s for 100 s with `--history`, on the same machines and commit:

| At | Fault | Service |
|---|---|---|
| 1 s, 10 s, 50 s | Wall clocks step by +3 h (7 servers), -2 days (9 servers), -1 h (the client) | No effect |
| 3 s | One server loses power | A dip |
| 12 s | 7 servers are partitioned from 9, for 6 s | A dip of about 1.5 s |
| 25 s | All 16 lose power, and restart 3 s later | Back after 5 s |
| 42 s | A one-way partition, for 5 s | A dip of about 1.5 s |
| 58 s | All 16 lose power, and server 3 never returns | `status` named it; back right after `declare-lost 3` |

No call failed. `fieldlock check-history` passed all 1,068,651 calls with no undecided case.

## Throughput

16 servers and 6 generator machines of 8 cores, 2,000 sessions, 200,000 to 500,000 preloaded files, one short run each.

| Offered files/s | Variant | Done | create p50 / p99 ms | stat p50 ms |
|---|---|---|---|---|
| 50,000 | Network threads, polling every 0.2 ms | 13,974 | collapsed | 797 |
| 25,000 | One thread, polling every 1.5 ms | 24,870 | 33 / 125 | 18 |
| 25,000 | Network threads, 1.5 ms | 24,914 | 33 / 145 | 19 |
| 25,000 | Network threads, 0.7 ms, huge pages | 24,914 | 31 / 151 | 16 |

The limit for a create was about 24 ms, so no rate counted. An uncached stat took three idle round trips, and nothing
in the server changed that. The tunnel's processes used 1.1 to 2.3 cores of each machine, each of them 30 to 80% of a
core, so it is close to its packet limit at 25,000. The generator machines were the busiest; more of them were not
tried. The authority's thread on a hot server was about half busy at 25,000, so without the tunnel it would be the
next limit, near 50,000. Reaching 100,000 needs a server's shards on several threads.

Network threads showed no gain in these runs, because the node's thread was not the limit.

A wrong reading on the way: `top -H` showed each server's main thread at 99%. It reports the whole process on that
line; `/proc/PID/task/PID/schedstat` gave 50%.
