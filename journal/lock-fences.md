# Lock fences

**Problem.** Programs protect several files with one lock. A holder that was paused beyond its lock lease could still change every file but the locked one, so the mount recognized SQLite's file names.
Even then, a removal of the journal that was already on its way hit the next holder's journal. And a lease ended after 10 s of silence although nobody wanted its locks, so every longer outage of a node failed its jobs.

## Where the fence is checked

Lock leases are per shard, and the mutation can be on any other. The costs are counted from the protocol, not measured.

| Option | A fenced mutation on another shard | The end of a lease | Needs |
|---|---|---|---|
| Every shard journals the end of a lease before its ranges are granted again | Nothing | One commit on every shard, 32 or more by default | A leader on every shard for each takeover. Each coordinator must also drain the transactions that have passed its check, and a record may expire only if no late mutation can follow |
| **A fact of the lock's shard** | One participant: a prepared row and its erasure, beside the commit | One commit | The lock's shard for each fenced mutation |

The second was chosen. The transaction engine had all that it needs, one leaderless shard blocks no takeover elsewhere, and its safety depends on no timeout. A database, its journal and its lock are in one small
directory, hence on one shard, where the check is a lookup in memory.

The fact alone is not enough. In a parallel commit the lock's shard can prepare, grant the lock to the next holder, and that one can read a name whose shard has not prepared yet. So the transaction also holds a shared lock on the lease, and the
ranges stay taken until it is released (`IGNORE_PIN` in `models/lock_fence.pml`). A first draft took that lock for refused mutations too, with which a process that repeats a refused call could have delayed the next holder without a bound.

## What a fence says

| Option | Result |
|---|---|
| "The owner still holds its lock", as for truncations | A write to a log file that is buffered under the lock, and published after the unlock, would be refused and lost |
| "The lease still exists" | The same, because an idle lease is replaced by the next one |
| The client drops the fences of released leases before it sends | It must share state between the session that locks and the one that mutates, and repeat a call that races with the release |
| **"The lease has lost no lock"** | A fence is a plain value. The shard must remember lost leases |

Expiring those records by time would let a mutation through after a longer pause. Lease ids ascend, so the shard keeps the 16,384 highest, and takes every lower ended lease for lost. That errs only towards a visible refusal.

A client used to start a new lease whenever it had no lock. A process that locks 1,000 times a second would have collected thousands of fences for one publication, so a lease is now reused until its renewal is due.

## Whose fence it is

`flock FILE COMMAND` runs a child, and after `flock NUMBER` only the shell has the lock, so fencing the locking process fenced neither. Following the chain of parents would cost several reads of `/proc` for each write, and miss the
second form. An `flock` belongs to whoever has its descriptor, and an inherited one keeps its number. So the mount records that number and a process that has it, and asks `kcmp` whether a caller shares it.

## When a lease ends

An overdue lease ends at a conflicting request, wait or `F_GETLK` of another client that has permission for it, or after an hour. Two checks cover the waiters: when a lease becomes overdue, and when a request conflicts. The second ends all overdue
leases in its way, also behind a healthy holder, because nothing would look again when that one unlocks. A listing of locks ends nothing, so that an operator's look fails no job.

An unlock whose answer was lost in an outage used to report a lost lock, because its empty lease had expired meanwhile. The answer now says whether the lease had locks.
