# The rules and constants of batching

This is the full text of [the design page](../docs/design/batching.md) at protocol version 5, before it was shortened. It is not kept up to date.

A frame costs its sender, the network and its receiver about the same whatever its size, and a network that carries more
packets delays each of them longer. A loaded link therefore spaces its frames by a fraction of its measured round trip. That
adds a bounded share to the latency on any network, and needs no setting. An idle link sends at once.

## Between servers

A server sends in **rounds**: it proposes its shards' pending changes, and then sends one frame to each server that has
messages waiting. Replication, forwarded calls, gathers, recalls and renewals of all loops share those frames.

Each frame echoes the other end's last timestamp, plus the time since its arrival. The **round trip** is the median of 64 such
samples. It includes the queues of the network and of both peer loops, but no wait for a round.

| Rule | Value |
|---|---|
| The **round interval** | Two thirds of the round trip, at most 6 ms |
| That of a relaying server | One round trip, at most 20 ms |
| Rounds that a server may send without waiting, after a pause | 8, so that a single call waits for none |
| A round with fewer messages than the server has peers, or than 15 | Takes that share of the interval, so sparse acknowledgements delay no call |
| Proposals of a shard loop | At most two batches in an interval |
| Messages that no call awaits, such as renewals and entries for lazy followers | Leave with the next frame, or at their own deadline |

Under load, each hop between servers waits half an interval on average. Journal syncs wait for no round.

## Between a client and its session server

With fewer than 4 calls in flight, a session's messages leave at once. From then on:

| Sender | Least time between two frames |
|---|---|
| The library | Half the round trip of its lease renewals, at most 4 ms |
| The server | The round interval; up to 5 ms for slow results of a session with over 16 calls, or 10 ms while it is paced |

From a round interval of 3 ms on, the network counts as congested. The server then spaces the frames of a session with 2 or more further calls by 1.5 intervals.

## Sockets

Linux acknowledges separately when a read empties the receive queue after two small segments. Servers and the library leave
the last byte of a small read in the queue, so that the acknowledgement travels with the reply. `ss` therefore shows a
`Recv-Q` of 1 on idle connections, and the connections of a killed process end with a reset. Linux also stops delaying acknowledgements
once one has timed out, so the first write after 40 ms of silence clears `TCP_QUICKACK`.

With `unix_sockets`, a server also listens on the abstract Unix socket `fieldlock/HOST:PORT` of each loopback address. Servers and the library try that
first, and use TCP if it is absent or belongs to a user other than root and their own. TLS is the same on both.

An event loop with over 20,000 events per second polls every 200 µs, so that senders need not wake it. No loop spins.

The code is in `round_clock.h` and `round_trip_meter.h` of `src/server/mesh`, and in `src/common/net/socket_reader.h`.
