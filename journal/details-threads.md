# The rules and constants of a server's threads

This is the full text of [the design page](../docs/design/threads.md) at protocol version 5, before it was shortened. It is not kept up to date.

One thread would limit a hot directory while most cores are idle, and locks between threads would cost every call. So a server
runs its protocol logic on several **event loops**, each a thread. Loops share no sessions, caches or locks.
They exchange encoded messages, as servers do, in one batch for each iteration.

```
client sockets ── session loops ──┬── shard loops
                                  │
peer sockets ──────────────── peer loop ── journal, store
```

| Loop | Work | Thread name |
|---|---|---|
| Peer loop | Connections to other servers, Raft, the journal, checkpoints, maintenance and monitoring | `fieldlockd` |
| Session loops | Client sockets and TLS, sessions, cached values, admission and routing. A new connection goes to the loop with the fewest | `session-N` |
| Shard loops | The authorities of the shards that the server leads. A shard always runs on the same loop | `shard-N` |

A server has one id, one connection to each other server, one journal and one store, however many loops it has. The peer
loop puts the messages of all loops into the same frames. Further threads sync the journal, write checkpoints, compact,
and serve reads that need the disk.

Each loop is a holder with its own leases. An authority therefore checks permissions against values
that only its own thread can invalidate. The protocol logic performs no I/O and reads no clock, so the
simulator runs the same loops, in an order that its seed determines.

## Loop counts

A server that is alone on its host runs loops on three quarters of the cores. Servers that share a host divide half of
its cores, because such a host usually runs their clients too. The count of cores respects CPU affinity and cgroup quotas, and a
second hardware thread counts as half a core. The server logs its loop counts when it starts.

| Cores of one server | Session loops | Shard loops |
|---:|---:|---:|
| 1 or 2 | 0 | 0 |
| 4 | 1 | 1 |
| 8 | 3 | 2 |
| 16 | 7 | 4 |
| 32 or more | 8 | 4, or 8 with eight shards for each server |

With 0 loops of a kind, the peer loop does that work. `session_loops` and `shard_loops` in `server.toml` set the counts, from
0 to 31. Servers may differ, and the counts may change at any restart. Add loops of a kind when their
`fieldlock_thread_cpu_seconds_total` grows by nearly 1 each second. Shard loops beyond the number of shards that the
server leads stay idle, and one session never uses more than one loop.

`loop_cpus`, such as `"0-3,8"`, confines the loops to those CPUs, and the journal and the store to the server's other CPUs, if it has any.
The default is then one loop for each listed CPU, up to the table's last row, and no thread has real-time priority.

Up to four session loops divide the server's limits on cached values, client grants, calls in progress and reply memory
equally. Each further loop adds a quarter to those limits.

## Real-time priority

A call crosses several event loops and a journal sync, and waits whenever one of those threads waits for a core. Servers that share a
host would often do so. With `realtime_threads` in `server.toml`, those threads get real-time priority and separate cores:

| Threads | Priority | Cores |
|---|---|---|
| Event loops | Real-time | The first half |
| The journal | Real-time | The last eighth. With over two local servers for each of those cores, one fixed core of the last sixteenth |
| All others | Normal | The second half, without the journal's cores if that leaves two. Beside many local servers they use those too, and store reads keep to the last quarter |

This needs 4 cores, 2 for each loop of the host's servers, and the right to use that priority: root, or `LimitRTPRIO=1` as in the
systemd unit. The first lines of the log say whether it is on. A loop takes short pauses to stay 2% below the kernel's limit for
real-time threads (`sched_rt_runtime_us`). A server with a host of its own gains nothing from it, so `cluster init` turns it off there.

## Overload

The delay that a server reports is the longest of its peer loop, its shard loops and its fastest session loop.
A session loop also counts its own delay, so one overloaded session loop limits only its own sessions.

## Shard loops

An authority sends its log entries to the peer loop, which answers with the commit index and the end of the read lease.
It reads the store directly. When a term ends, the peer loop sets a flag that ends the read lease and discards the
authority's store reads at once, so a change of leader never waits for a shard loop.

An authority starts the requests of one iteration in batches of up to 24. It first prefetches their rows, simple locks and stored results
into the CPU cache, so that their cache misses overlap.

The shards that a server normally leads are dealt to its loops in turn. A hot directory uses one shard on each shard loop
of each of its servers. More shards would only make smaller batches.

- A layout that `mkdir` requests starts that way. It assumes that all servers have as many shard loops as the one that executes the `mkdir`.
- Any other directory, also one from an earlier version, spreads under load. While a shard has 8,000 changes of the directory's names
  a second, it passes one fragment at a time to the loop of its server with the smallest share. It splits a fragment only if it has no other to pass.
  Changes to the directory on those two shards wait during the move, and inodes stay where they are.

The shards of a crashed server prefer different successors, and hot leaders last, so they usually go to several servers.

## A stalled loop

A server whose peer loop still sends heartbeats would keep its shards although their loop hangs. So it fails as a whole.

The peer loop polls the other loops every 50 ms, through the queues that carry their messages. While one has not answered for
500 ms, the server exchanges no frames with other servers and answers no status request. Its shards and its clients then move
as if the whole process were paused, and it rejoins when the loop answers. The event `server.loop_stalled` counts these
stalls, and `/livez` fails after 10 s.
