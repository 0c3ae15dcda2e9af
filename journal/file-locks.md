# File locks

## Problem

A mount answered `flock` and `fcntl` locks with `ENOLCK`, so SQLite and HDF5 could not open a file.
[docs/reference/file-locks.md](../docs/reference/file-locks.md) has the result. Options without figures were rejected by reasoning, and not built.

## Where a lock lives

| Option | Outcome |
|---|---|
| Explicit locks | A waiter breaks one after a lease, but HDF5 holds its lock for hours. They also block other clients' writes of metadata |
| In memory, reasserted after a change of leader, as grants are | No commit for a lock. But every election would stop all locking on the shard for a grace period, and an outage longer than that would take locks from healthy holders |
| A mutation in the transaction engine | It gives deduplication, but adds an alternative to every visitor of the hot path, the history checker and the JSON schema. A mutation with the status `unknown` could also acquire a lock minutes later |
| **Journaled rows with calls of their own** | A lock or an unlock is one commit. Nothing on the hot path reads them, and a lock outlives its inode without further code. The rows are of the kinds that a new authority reads and a backup skips |

The grant lease of 1.5 s is too short: losing a grant costs a cache miss, but losing a lock fails a job. So there is one lock
lease of 10 s for each session and shard. A renewal needs no commit. The lease ages in sweeps at which the authority can
serve, not by its clock; otherwise a server that resumes from a pause would end every lease before it reads the queued renewals.

A change states all ranges of its owner. That costs bytes in proportion to those ranges, which is why an owner has at most 4,096 in a
file. In return the server never splits a range, and undoing an abandoned acquisition is one change that cannot fail.

## Waiting

Granting a lock to a waiter at the release would save a round trip. It would also need a release for each cancelled
waiter, and a dead waiter would hold the lock for 10 s. An offer costs that round trip, and a dead waiter 1 s.

Linux lets a reader pass a waiting writer. Strict arrival order would deadlock `flock -s FILE flock -s FILE true` whenever a
writer arrives between the two. A fixed time limit for yielding starves the writer if readers hold longer than that limit.
So readers pass at the writer's ages of 10 s, 20 s, 40 s and so on.

## What FUSE does not say

- It sends no unlock for an OFD lock, and does not mark one. Each close names its process, so an owner that is left at the release
  of its handles is a description.
- Read-only handles had `noflush`. Any close must end the process's POSIX locks, so each close of a read-only descriptor now costs
  one more request to the mount, though no call to the cluster.
- The release follows the return of `close`. A program that closes an HDF5 file on one node and opens it on another could
  see its own lock. The flush cannot know whether it is the last. It now tells the authority that a release may follow, and a
  conflicting call is repeated for up to 0.5 s.
- An owner id is the address of a kernel object, which the next `open` may reuse before the mount has handled the release. An
  `flock` therefore uses the handle as its owner, and an `fcntl` lock through a new handle waits for an announced release.

## Failures

- The simulator failed 42 of its first 400 seeds. The upgrade of an `flock` begins with an unlock, which cleared the state
  "lost" although the program had not unlocked.
- Waiters came back from an outage in another order. A poll that timed out sent the change again, with a time waited that was
  out of date when a leader finally read it. Such a poll is now repeated instead. The test also expected too much: the order rests on
  the clients' clocks, which the simulator lets drift by 1%, so its waiters now arrive 2 s apart instead of 0.1 s. A ticket from the
  shard's allocator would make the order exact.
- Read-only flushes at first published the writes of other descriptors, and could report their errors.

## Measurements

Each is one run with 3 servers and 2 mounts on a 32-core machine with a load average near 100, so they show orders of magnitude only.

| Case | Result |
|---|---|
| An uncontended `flock` and its unlock | 4.5 ms |
| 3,000 waiters for an exclusive `flock`, each closing at once | 13.2 s, or 4.4 ms each |
| 3,000 waiters for a shared one | 1.5 s |
| An SQLite insert in the default journal mode | 69 ms |

`fault_model/file_locks.py` with seeds 2 and 3, 120 s each, injected 26 faults. None of its 8,515 holds overlapped or missed a write.

## Not done

An SQLite transaction makes several lock calls, and each is a commit. A mount could keep the locks of an uncontended
file until they are recalled, as an NFSv4 delegation does. Deadlocks across files need a graph across shards.

## The protocol in detail

Locks are journaled, and a session renews all its locks on a shard under one **lock lease**. That lease lasts 10 s, or four grant
leases if that is longer, and is renewed after a fifth of it. So that renewals do not queue behind its other calls, a session with file locks
sends at most 256 KiB in each round trip.

| Servers crash, pause or restart, even all of them | Holders keep their locks, and waiters their order, up to clock drift. Time in which a shard cannot serve does not count against a lease |
| A holder's node dies, is paused, is cut off or is evicted | Its lease is **overdue** within 10.5 s. A change of the shard's leader adds the election, and up to 2.75 s for the first change or 0.75 s for a further one |
| Another client requests, awaits or tests (`F_GETLK`) a range that conflicts with an overdue lease | That lease ends, with all its locks on the shard. So does one that is overdue for an hour under one leader |
| The holder returns before that | It renews the lease, and has lost nothing. `fieldlock locks` lists such locks, and ends none |
| A process on a mount exits, or a library session closes | Its locks end at once |
| A waiter's node dies | When its turn comes, it delays the next waiter by up to 1.25 s |

The lock's shard checks the fence as a fact of the mutation's [plan](../docs/design/transactions.md). A mutation on that shard costs nothing more, and any other becomes a transaction that needs both shards.
While such a transaction is undecided, the lease's ranges are not granted again. A shard journals its 16,384 newest lost leases, and treats each ended lease that is older than those as lost.

The latest wait in a cycle of owners fails with `EDEADLK`. A queued call may have returned already, so the shard first ends the polls of the other
waits, and counts those whose sessions then repeat them. A cycle with a paused session thus lasts until its lease ends.

Across files, the waiting session searches. After 0.2 s, and then at intervals that triple up to 16 s, it announces its wait to the shards on which the
owner holds ranges. It asks its own shard for the announced waits of one blocking holder, and follows up to 12 of them. A second pass confirms each wait of a cycle.
That search covers only range locks with `is_open`, as mounts take them, because independent threads of a library's caller often share one owner. It starts again
with each restart of the call, so signals that restart a wait more often than every 0.8 s hide a cycle. It follows only one of several shared holders, and omits the locks of a description that its process has closed.

The inode's authority keeps the holders and waiters. An owner has one of three modes at each offset, and a request changes that
mode by this table:

| Held | To unlocked | To shared | To exclusive |
|---|---|---|---|
| unlocked | keep | acquire | acquire |
| shared | release | keep | acquire |
| exclusive | release | release | keep |

A request applies only if no other owner conflicts with any offset that it acquires. A release wakes the waiters.

- A session sends one numbered batch at a time to each shard, and repeats it until it is answered. Each change states all ranges of
  one owner. The shard journals the batch's outcomes with the lease, so a lock or an unlock is one commit.
- A waiter is not journaled. When its turn comes it gets an **offer**, which keeps others out for 1 s, and its session sends the change
  again. A cancelled or dead waiter thus has nothing to release. Each attempt carries the time waited, which restores the order at a
  new leader, as exactly as the clients' clock rates and network delays agree. For its first second, a new leader only queues the blocking
  calls on files that were locked or awaited, so that the earlier waiters can return.
- A cancelled waiter makes a last attempt, which claims an offer or leaves the queue. Its call waits up to 0.2 s for that answer.
- An acquisition that is answered after its caller has given up is undone by the next batch.
- A holder relies on a renewal for 0.99 leases from when it sent it. The lease is overdue after 1.01. It journals the remaining time of a lease
  whose renewal is overdue, or that it has inherited and not yet seen renewed, and a new authority waits for that time. As for grants, only the rates of the clocks matter.

`src/common/protocol/file_lock_calls.h` defines the messages. A quarter of the simulator's seeds, and the campaign's workload `file-locks`, check that confirmed locks never
overlap, and `tests/cluster/mount/compare_locks.py` compares random calls with the kernel's. `fault_model/file_locks.py` beside it
checks real mounts under faults; it takes minutes, so the test suite omits it.
