# Rolling upgrades

## Drain or restart

The first plan was to drain every server before its restart. With 2 F + 1 servers that is less safe than a plain
restart: draining one of three leaves a failure tolerance of 0, so each shard has one copy, while a restart leaves two.
The command therefore drains only if the remaining servers keep F.

Both modes ran with the command and machine of [the manual](figures-0.1-one-machine.md#rolling-upgrade). The second build had the
version 0.1.1 and the commit "Prefer idle servers as eager followers", which changes Raft's behavior and no message.

| Mode | Load | Up; back | Calls, with cache hits | Failed | Job p99 | Longest wait |
|---|---|---|---|---|---|---|
| Drain | 90 s, which ended before the last server | 51 s; 50 s | 22.7 million | 0 | 175 ms | 0.99 s |
| Drain | 135 s | 48 s; 50 s | 29.8 million | 0 | 302 ms | 1.05 s |
| No drain | 45 s | 6 s; 7 s | 3.4 million | 0 | 2,651 ms | 4.69 s |

Draining is the default because it keeps waits short. The runs preceded the journaling of replica holders. Without a
drain the next server stopped as soon as the previous one was up, about every 1.6 s, which is close to the lease. The
longest wait probably spans several failovers; that was not checked. Neither mode was measured on separate machines
or with a large namespace, where a drain copies much data.

## Versions

A negotiated version for each connection would make every encoder depend on its receiver, and messages are batched and
forwarded before the receiver is known. A build instead sends one version and accepts a range. A change then takes two
releases, and each can be rolled back. Only version 1 exists, so only the refusal has been tested with another number.

The build is named by the linker's build id. A commit hash is stale when it is set at configuration time, relinks
everything at each commit otherwise, and is absent from a source archive.

## The resulting steps and conditions

For each server, or each id that is given, the command:

1. Drains it, if the others can keep the failure tolerance F: there are more than 2 F + 1 servers.
2. Restarts it, and waits until it answers.
3. Resumes it, and waits until all servers are up and every shard serves.

Draining hands leadership and clients over without a failover, but copies shards, which takes long on a large
cluster. Without it, or with `--no-drain`, nothing is copied, and each restart is one server failure.

Before it begins, and again before each further server, all of these must hold for 5 s:

| Condition | Otherwise |
|---|---|
| Every server is up, every shard serves, and the membership is stable | Shards would lose their quorum |
| No link between two other servers has failed | The restarted server may be their only relay |
| Fewer than F other servers are low on disk space, or none | Requests that add data would fail with `ENOSPC` |

The command gives up if a condition fails after 10 s at the start, or after 10 minutes later on. It also stops at the first
server that exits or is not back in 10 minutes. Start that server with either build, run `cluster resume` if it is drained,
and continue with the remaining ids.
