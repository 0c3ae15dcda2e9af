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
