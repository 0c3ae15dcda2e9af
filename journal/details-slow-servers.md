# The rules and constants of degradation

This is the full text of [the design page](../docs/design/slow-servers.md) at protocol version 5, before it was shortened. It is not kept up to date.

A slow server is worse than a dead one: it keeps its shards, and a directory waits for its slowest fragment. So its peers **degrade** it.
A degraded server transfers its shards, redirects its sessions, and is the last choice as a candidate and as an eager follower. It keeps its data, and it still votes.

```text
Server 1 is degraded (slow_reads). It votes, and other servers take its shards and sessions.
```

`fieldlock cluster status` prints that line, and `is_degraded` and `degradation` with `--json`. Its state stays `up`. `/readyz` fails, and `fieldlock_degraded{cause}` is 1.

| Cause | The server's | Is above | Default |
|---|---|---|---|
| `slow_round_trips` | Round trip, which includes the wait for its main thread | `slow_server_ms` | 25 ms |
| `slow_reads` | Mean disk read of the store, or its oldest in progress | 0.4 times that | 10 ms |
| `slow_syncs` | Age of the journal sync in progress | 40 times that | 1 s |
| `store_unwritable` | Probes of the content store fail, or take over 2 s, while those of most peers succeed. Servers probe only after a PUT has failed or stalled | | 3 in a row |
| `demoted` | After `fieldlock cluster demote ID`, until `--undo` or its restart | | |
| `stopping` | After SIGTERM | | |

## Rules

The heartbeats carry the measurements and the verdicts. The code is in `src/server/replication/health_monitor.h`.

1. Each server averages each measurement of each peer over periods of 1 s.
2. It finds a peer slow if 4 of the last 5 periods exceed the limit above and 5 times the median of the other servers. So one long pause degrades no server, and neither does an overload of all.
3. The round trip of a hot leader must also be 5 times that of the servers with at least a third of its load. Without such a server, its limit is 3 times higher.
4. A server degrades itself while most of the peers that it hears find it slow. That starts about 5 s after the fault.
5. At most f servers that exchange heartbeats are degraded at once. A demoted server precedes a slow one, and a slow one precedes one on probation.
6. It returns when it has not been slow for its **probation**. That is 10 s, and doubles up to 640 s at each relapse within 640 s of the return.

A server that crashes or pauses again and again is silent rather than slow. If it loses a shard within 30 s of getting it back, the successor
keeps that shard 1 s longer, and twice as long each further time, up to 256 s.

## Planned stops

At SIGTERM or SIGINT a server hands over before it exits, so that no call waits for an election or a lease. A second signal ends it at once.

| Step | Timeout |
|---|---|
| It transfers its shards, if other servers can lead them | 2.5 s |
| Meanwhile it redirects all sessions, also those with a `session_server` | 1 s |
| It drops its cached values, and releases the lease of each shard whose grants no client holds | 40 ms |
| It stops voting, and writes its stop record | 0.5 s |

## Limits

- A server that is much farther from most of its peers than they are from each other stays degraded. Raise `slow_server_ms` on all servers above that round trip, or set it to 0.
- A degraded server makes no reads, so slow reads show again only after its probation. A hung read keeps it degraded.
- One slow session loop or shard loop beside a fast main thread is not detected, unless it stalls for 0.5 s.
- A session with a `session_server` stays on a degraded server.
- Beyond 32 servers, rule 5 holds among the voters of each server's shards, and not across the cluster.
