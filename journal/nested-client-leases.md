# One client lease over many shard leases

## Problem

A client has one lease, but its grants come from up to 64 shards, each with its own replica lease. The client's
lease must end before each of them, and one shard's failure must not empty every cache.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A lease per shard at the client | Each of 40,000 clients would receive up to 64 expiries per renewal. |
| The minimum over the shards that this session holds | Needs per-session, per-shard counts, which an expiry by epoch cannot maintain. Sessions in a hot directory hold most shards anyway. |
| The minimum over the shards with any client grant on the server | Chosen. One pass over the shards per renewal, and no state per session. |

The cost is that a dead shard shortens all leases on the server. So its client grants are revoked when its lease
has less than a third left. With a renewal every 150 ms and a failover of 800 ms, 535 ms or more of a 1,485 ms
lease remain, just above the threshold of 500 ms. An authority's lease is shorter by the age of its last quorum
contact, so some ordinary failovers will cross it; that costs only the failed shard's grants.

## Details that the first sketch had wrong

- **The limit of an unacknowledged revoke.** Freezing the lease at its current end starves a client that has some
  revoke outstanding at every renewal: each revoke inherits the frozen end of the one before. The limit is
  instead the end that the last renewal could have given, and an acknowledgement sends a new `LeaseUpdate`.
- **Batching the bookkeeping of a revoke.** A holder that is still queued could renew past the expiry that the
  replica had when it was recalled. All holders are therefore marked at once, and only the frames are batched.
- **Evicting while granting.** An eviction could revoke a key of the reply under construction, and the revoke
  would precede its grant. Eviction for the grant limit runs in a sweep.
- **Comparing values before a grant.** Two xattr sets can have the same count and change time. A read keeps a
  reference to the replica itself, which also saves a second lookup.

## Expiry without a pass over the grants

A grant is (connection, lease epoch) in a vector on the replica, and a session has no list of its grants. An
expiry increments the epoch. Void records go when the vector would grow or the key is revoked. Dropping a
shard's replicas sets one flag, and a sweep erases 4,096 items at a time. Replicas are in a B-tree: it never
rehashes, and one descent finds all groups of an inode.

## Measurements

Thread CPU time with the unit tests' fixture, so including the scripted authority, both meshes and the client's
encoding, without sockets. `-O2`, jemalloc, 64 calls per frame, three runs on an AMD EPYC at load 57 on 32 cores.

| Work | us per item |
|---|---|
| Forwarded mutation | 1.09, 1.35, 1.37 |
| Lookup and stat from replicas, 5 grants | 2.32, 2.36, 2.63 |
| Lookup and stat that creates 5 replicas and grants, mostly with 5 evictions | 10.6, 13.1, 14.2 |
| Listed entry whose attributes are on another shard | 1.81, 1.82, 1.90 |

A miss that creates replicas costs about ten mutations. If that matters, the next step is one replica per inode
instead of one per group.

## Counters of the session server

| Counter | Meaning |
|---|---|
| `session.calls`, `session.refused_calls` | Calls started, and refused for overload |
| `session.call_abandoned` | Calls stopped by their timeout or a disconnect |
| `session.future_epoch` | Mutations refused because their request epoch is over 480 ahead of the server's |
| `session.rejected` | Connections closed for a protocol violation or another version |
| `session.lease_expired_during_revoke` | Clients that did not acknowledge a revoke in time |
| `session.revoked_under_ending_lease` | Sweeps that revoked the grants of a shard that does not answer |
| `session.replicas_discarded` | Times that all cached values of a shard were dropped |
| `session.idle_replicas_discarded` | Those of them in which the cached values were unused |
