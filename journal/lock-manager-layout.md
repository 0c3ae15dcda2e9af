# The layout of the lock manager

## Problem

Grants, leases and explicit locks were spread over `locking`, `session`, `shard`, `transaction`, `totals` and
`mesh/routing`. The holder included the session server's headers, so a thread without sessions could not have one.

## Three targets

One target is impossible: `namespace` needs the table of transaction locks, and the write barrier and the registries
need the rows of `namespace`. So `locking` lies below `namespace`, `locking/issuer` above it, and `locking/holder` needs only
the router. A gather stays in `totals`, because it sums rows; its scatter lock takes it as a function.

## A holder without clients

| Option | Result |
|---|---|
| Client leases in a map of their own, by connection | Not built: a second hash lookup for each grant and renewal, and two tables to erase in step |
| An interface between the cache and the client leases | Not built: a holder without clients would need a second implementation of recall acknowledgements |
| `Session` derives from `LeasedClient`, and leases reach it through `ClientChannel` | Chosen. It adds virtual calls to revokes and lease updates, whose cost was not measured. Without clients the channel is never called |

## Terms

`replica` stays with Raft, `fence` with fencing tokens, `fact` with plans and `busy` with `EBUSY`, because those are the
meanings that readers bring. Released reports and metrics keep their words, since scripts parse them.

## Check

`fieldlock-simulate --seed N --trace` printed the same bytes before and after for 398 of the seeds 1 to 400. Seeds 84 and
363 varied from run to run in the old build too: ten runs of each build gave the same two and three outputs.
Lock reports listed their holders in the order of a hash table. In the order of keys, 20 runs of each seed agree.

`experiments/call_monitoring` had stopped compiling when a test directory moved, unnoticed because no default target built it.

## Explicit locks and reservations in detail

Conflicting writers and lockers wait in a FIFO queue for each group, and the first of them breaks the lock after one lease. They run once
that break has committed, so a new leader does not wait for the same lock again. A write that conflicts with no hold does not queue. Each write of
the holder carries the lock's **fencing token**, so its writes after the break fail with `lock_lost`.

Each acquisition is a **hold** of its own in that row, and a client can have several on one group. A lock or unlock selects the
holds that it ends by token, so a late copy ends no later one. An unlock of holds with unknown tokens names the sequences of the
scopes in flight, whose tokens the authority finds among its stored results. The library delays the release of an ended scope while another
scope on its groups is open and a write in flight carries its token, because that write may belong to the open scope.

A nested lock does not queue, because the waiters before it would break the enclosing lock. It names that lock among its fences, and the authority
checks that the hold still exists. Only the outermost scope of a thread encloses others, so overlapping scopes cannot starve a waiter.

A stream of lockers could starve a writer, whose write follows its wait by a round trip. So a writer whose wait has ended
**reserves** the groups, which keeps later lockers out for up to 250 ms. A writer of several inodes that is blocked again
after 250 ms queues for them one at a time, by ascending number, and renews those reservations until its write.

A call by path finds an inode and then uses it, often on another shard. If a rename has removed that inode meanwhile, the
call looks the name up again and **reserves** it: a shared lock that keeps the name from being replaced until the call ends.
A session server reserves at its second lookup, and the library at its third resolution of a path, so neither needs another.

A reservation waits for one writer of the name at most, and readers and writers alternate. No result depends on it. It
ends after 250 ms, or with a failover or a split; only then can a call need a further attempt.

- A write keeps the fences with which it began. If it arrives or is resent after the unlock, it fails with `lock_lost`.
- An `Unlock` concerns the locks that the session had when it began, so its resend keeps a later lock. It also releases
  the lock of a `Lock` that ended with `unknown`.
- A lock that a resend acquires has no scope, and fences writes until a later `Unlock`. A new scope replaces a lock without one
  only after a write has reported its loss.
- A lock waits behind earlier waiters, unless it is nested, the enclosing lock blocks the first of them, and no other session holds a conflicting one. A scope is nested in an outermost scope of its thread on that inode,
  and a plain lock in the session's first plain lock on other groups of it. A lock whose holder waits for any other lock can be lost to a waiter.
- If a scope's `Lock` ends with `unknown`, the end of a later scope on those groups releases its lock, unless the session has another `Lock` in flight then.
- Each scope counts toward the session's 256 locks.
