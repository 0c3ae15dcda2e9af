# The rules and constants of large clusters

This is the full text of [the design page](../docs/design/scale.md) at protocol version 5, before it was shortened. It is not kept up to date.

A cluster has up to 1,024 servers. Beyond about 16, set `--failure-tolerance` to 1 or 2: by default every server
stores nearly everything and exchanges heartbeats with all others.

```
fieldlock cluster init --directory DIR --hosts HOST,... --racks RACK,... --failure-tolerance 1
```

## Peers of a server

A server sends background traffic only to a fixed number of peers, so that traffic does not grow with the cluster.

| Traffic | Peers of one server |
|---|---|
| Heartbeats, status and leader hints | Its **neighbors**: the members of its Raft groups and the two adjacent ids, 10 at tolerance 1. Also one random **contact**, replaced every 30 s or when it is silent |
| Requests | The leaders of the shards that it uses. It finds a leader by asking the shard's voters |
| Renewals of server leases | The leaders of the shards whose cached values it still uses |
| Recalls | The servers that hold the key |
| Grant recovery | The servers that the shard has journaled as holders |
| A new membership | Fetched from a neighbor or the contact. During a change, each leader also reports to the membership group every 400 ms |
| Recursive totals | The shard of the directory's name. Reports count as load, so a directory with many hot subdirectories splits |

A connection opens with the first frame from either end, and closes after 120 s without one. Every server must be
able to connect to every other.

With more than 32 servers, a server renews half as often, a renewal waits up to 1/30 of the lease for a frame with other
messages, and handshakes between servers share the event loop's budget for handshakes.

## Relays

Calls do go to every server. In a large cluster they are spread over so many links that a frame would carry only one or two messages,
and the cost of a frame hardly depends on its size. A loaded server therefore concentrates its messages on a few links, and lets
other servers relay them.

With more than 32 servers, a server is **relaying** from 1,000 messages per second to servers that are not its neighbors, until
that rate falls below 250. It then also has longer rounds. Neither has a setting.

The servers form a square grid. A frame to a neighbor, or within a row or column, goes directly. Any other
passes through one relay, which shares a row with one end and a column with the other. Among 256 servers each then has about
30 links. Each pair has two such relays, or one beside an incomplete row.

Servers probe the links that relayed frames need. A relay is used while it answers within 1/6 of the lease, and does not
report the destination as silent for that long. Otherwise the other relay is used, and without one the direct connection.

A relayed frame keeps the sequence number that its origin gave it for its destination. Grants, recalls and leases need
messages between two servers never to be duplicated or reordered, so a frame that a change of route lets another overtake
is dropped. Both ends notice the gap, and resend as after any loss. A relay can read what it forwards.

| Counter | Meaning |
|---|---|
| `mesh.relaying_started`, `mesh.relaying_stopped` | The server began or ceased to relay |
| `mesh.relayed_frames`, `mesh.forwarded_frames` | Its own frames that went to a relay, and those that it forwarded for others |
| `mesh.silent_link` | A link's other end began to report silent servers |
| `mesh.frames_without_relay` | Frames that went directly because neither relay was usable |

## Counting traffic

```
build/release/bin/fieldlock-simulate --traffic 16,64,256,1000
```

The simulator runs the production logic at tolerance 1, with 4 shards for each server. It prints the frames, messages and bytes
that a server sends to other servers per second, without TLS and TCP: when idle, under load, and in the 2 s after a crash of the root's
authority. A relayed frame counts as one message on each hop. The test `Traffic` fails if an idle server sends more in a larger cluster.

Under load, each server has one client with `--calls-per-second` (20), half creates and half stats, by absolute path in
`--directories` (16). benchmarks.md has the commands for real machines.

## Limits

- Every server that resolves absolute paths renews a lease with the root's authority, 3.3 times per second in a large
  cluster. That is most of that server's background traffic, and it grows in proportion to the server count. A chmod
  of the root sends each of them two recalls.
- The rounds and the extra hop of a relaying server lengthen its calls, and double the bytes that it sends for them.
  On a fast network at moderate load, a round has few messages, and relays then add frames instead of saving them.
- When a relay fails, the frames through it are lost for about 1/5 of the lease. That delays some calls to healthy shards.
- At a low tolerance, any change of the server count reassigns most shards. Add servers in
  one command.
- Copies are balanced when the racks have equal sizes. A shard survives the loss of a rack that has at most f of its
  2 f + 1 copies, which three racks of equal size ensure.
- Each `server.toml` lists every server, in 27 KB for 1,000. `cluster status` connects to every server.
