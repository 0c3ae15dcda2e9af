# Administrative commands during faults

## declare-lost

With one of three servers left, `status` recommended `declare-lost`, and the command exited with 0. A recovery election
still needs a quorum, so nothing recovered.

- **Each server reports whether its groups can recover.** Rejected: a shard whose voters are all down has no reporter.
- **The client computes the voters from the membership.** Chosen; it needs no new message. With a low failure tolerance,
  some shards can recover and others cannot. Refusing would then keep the former down, so the declaration is sent and
  the command still fails.
- The command then waits for service, because a declaration of one of two awaited servers is also accepted and useless.

A stalled server and a dead one are equally silent to their peers. Only the kernel of the stalled one completes a TCP
connection, so `status` uses that. The command still accepts a stalled server: an operator may know that it hangs for
good, and the declaration ends when the server is heard.

## The descriptor limit

A full server closed each new connection, those of `status` included, and so showed as `down`.

- **A reserve for admin certificates.** Rejected: the default `client.toml` gives that role to ordinary sessions.
- **Asking its peers.** It would correct `status`, but `sessions --evict` and `drain` still could not reach the server.
- **A reserve for administrative calls.** Chosen. A connection beyond the limit stays only if its first frame has one.
  A new connection displaces the oldest that has not shown one, so idle sockets cannot fill the reserve.

## Outages

`drain` failed as soon as one poll had no answer. Repeating the poll is not enough: the command held the lock of the
cluster directory, for which the `cluster start` that ends the outage waits. It now takes that lock only to write files,
and a lock on `authority.toml` keeps two changes apart.

## Rewritten files

Keeping every mode would leave a new private key in a world-writable file, and resetting every world-readable one would
lock out a service that reads root's file. So only a world-writable mode is reset.
