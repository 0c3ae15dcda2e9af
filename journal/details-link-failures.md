# The rules and constants of detours

This is the full text of [the design page](../docs/design/link-failures.md) at protocol version 5, before it was shortened. It is not kept up to date.

When two servers cannot reach each other, their frames take a **detour**: a path through other servers. Replication,
leases and calls then work as before, with more latency. This covers dropped packets and refused connections, in one
direction or both, on any number of links and from start-up, as long as working links connect the two servers. A link that
fails in one direction is avoided in both, because TCP needs both.

## Finding a failed link

`fieldlock cluster status` names each one:

```text
The link between servers 0 and 1 has failed. Other servers relay its traffic.
```

With `--json` it prints `"failed_links":[[0,1]]`. Each end also exports
`fieldlock_failed_links{peer="ID"}`. Repair the network; the servers return to the link by themselves.
A server that no path reaches is not listed, and neither is a link that nothing has tried to use.

## Protocol

From one end, a failed link looks like a failed server. A server tells them apart by probing the silent peer through others: an answer
shows that only the link has failed, and its path is the detour.

| Stage | Rule |
|---|---|
| Suspicion | A server keeps sending to a peer for 300 ms and receives nothing, or the peer probes it through other servers. A link with traffic in both directions, or none, is never probed |
| Probe | It probes the link every 200 ms. An answer ends the suspicion |
| Search | After an unanswered probe, it probes through up to five relays. A relay that does not hear the peer either, and from the fourth search on any relay, appends its own detour, or passes the probe to one random server, up to 8 times. The shortest path that is answered becomes the detour |
| Backoff | After five searches the peer is probably down. One search a second follows, until 3 s after the last frame for that peer |
| Detour | It is probed every 200 ms, and replaced after 600 ms without an answer. Once it has worked for 400 ms, the link is reported |
| Recovery | A reported link is used again once it has answered five probes in a row |

A frame keeps its sequence number on every route, and the receiver drops a frame that is not newer than the last. A change
of route can therefore lose frames, which the protocols resend, but cannot duplicate or reorder them. The
relays of a large cluster use a detour like a link. The code is in `src/server/mesh/detours.h`.

## Slow links

A link that is slow or loses packets is avoided too. `status` names it, with `--json` in `slow_links`, and each end exports `fieldlock_slow_links{peer="ID"}`.
A long round trip alone could be the fault of either end, so each end compares routes. The code is in `src/server/mesh/slow_links.h`.

| Stage | Rule |
|---|---|
| Suspicion | Four frames, 0.1 to 2 s apart, have a round trip of 20 ms, or arrive on a detour |
| Trial | Every 20 ms, one probe leaves on the link and one through a relay. Each round of 1 s may try another relay. After four futile rounds, the next trial waits for 4 s, which doubles up to 64 s |
| Detour | In two rounds in a row, the link's mean is over 10 ms and 3 times the relay's, while it carries under 16 MiB/s |
| Recovery | The link's mean has been under 5 ms, or 1.5 times the relay's, for 5 rounds, which doubles with each detour up to 160. Or the relay is 3 times slower, or silent for 200 ms |

A server whose links are all slow has no better route, and is degraded instead.

## Limits

- A server avoids at most 8 slow links, each through one relay.
- Only members relay. A drained server is no relay for new detours.
- Clients use no detours. A client that cannot reach its server moves to another.
