# One engine for all mutations

## Problem

Rename, link, unlink, mkdir, rmdir, split and merge all touch several shards, and which locks they need depends on
what they find. The failures that similar systems report (lock sets that change on retry, a hard link racing a
rename) come from each operation having its own locking code. Creates must also stay cheap.

## Options

1. One hand-written coroutine per operation, calling lock and prepare primitives. Rejected on paper: the three modes
   (try, ordered, recall) would be written once per operation.
2. Participants journal the final key-value changes at prepare. Simple, but the prepared inode row would conflict with
   every other group of that inode, and links to one inode could not overlap: two commits each, about 200/s.
3. **Chosen:** an operation is a pure function from facts to (locks, steps), run again whenever a fact changes and a
   last time at the decision. Participants validate facts by comparing bytes and journal logical steps, which they apply
   to their state as it is at the commit. A single-shard operation is the case with no participant.

## Consequences that were not obvious

- **Local facts need no validation.** The last run of the plan reads them live. Only the remote half is compared with
  what was prepared.
- **Commuting steps can arrive out of order.** With `link` held in update mode, a second rename of the same link could
  commit on the inode's shard before the first. Each link therefore has its own exclusive lock.
- **"Is this the last link?" is not a stable fact** while others hold `link` in update mode. Counting only the holders
  that came earlier makes it stable, and an exclusive hold satisfies a later wish for update mode, which ends the
  oscillation between the two.
- **A delayed prepare could apply twice**: resent to a new leader, committed there, and then delivered to the old one
  after it became leader again. Requests now name the term that may execute them.
- **The first draft applied local steps while planning.** A stale remote fact could then name a local inode that no
  longer exists and trip an invariant. Steps are now applied only in the deciding run.
- **set_times on a directory** dereferenced a contributor from a stale list. Found by review on the first day.

## Where this differs from the starting design

- **No hold on the ownership replica.** The design holds it until the create commits, so a chmod's fence drains
  commits. Since reads see uncommitted state and wait for it, a create is ordered when it is proposed, and the fence
  needs no drain. When no replica can be had, the plan takes a real shared lock, so a storm of chmods cannot starve
  creates.
- **Explicit locks are journaled**, not reasserted. That removes their renewal and recovery protocols, and gives lock
  and unlock the once-only resend for free. It costs a commit per lock, and the first waiter pays one lease for a
  holder that died long ago.
- **An inode stores the parents of its links, not their names**, which saves about 55 bytes per file. An entry carries
  a link id instead.
- **A new leader's writes all wait for silent servers**, not only the conflicting ones: a silent server may hold any
  key, absent names included. The wait is counted from the voters' last contact with the old leader, not from the
  election, so it ends about one lease after the crash. That made the journaled "no absent-name grants" flag unnecessary
  for the 2 s target; it would still be needed for the 1 s aim.
- **Fragments stop splitting at one per server.** More fragments on a shard buy nothing with an ordered store, and each
  later split would move more data.
- **The scatter lock has no `exclusive` state of its own.** rmdir and set_times take each part's lock in an ordinary
  transaction, which is already journaled on both sides.

## Found by the first 100,000 seeds

Seed 16496: `locate` on the handle of a file said that it existed after its unlink was acknowledged. The removal was
still only prepared on the inode's shard, and a request that expects a directory waited for the directory's locks
alone. Lookups, listings and mutations beneath a file's handle had the same gap, with `ENOTDIR` for `ESTALE`. They now
wait for the inode's ownership lock, which every removal holds.

## The engine in detail

1. **Try.** Each participant takes its locks without waiting, validates its facts and journals its steps, in one
   message. It is then **prepared**. Facts that are usually known are guessed: a rename's destination is absent, unless the last one in that directory was not.
2. **Order.** After a conflict, the transaction releases everything and acquires its locks, oldest operation first, in
   one global order: the directory-move lock, layouts, parts and names, inode groups, then lock leases. Each shard asserts
   that order. If a fact changes the plan, only the locks after the change are released.
3. **Recall.** If a grant or an explicit lock is in the way, the transaction releases everything before it waits, and
   new grants on those keys are suspended. No transaction holds a lock while it waits for a client. It first has the other shards confirm its facts, and plans
   again after a wrong guess, up to 4 times. So it recalls only what it will write, and all of that at once.

A transaction whose request is abandoned leaves these queues, and starts no further attempt.

A plan on one shard holds no lock, so its permission checks overtake a `chmod` that waits for transactions. Only a prepared writer stops them.

A transaction keeps no rows of its plan while it waits, and is admitted again afterwards.

Steps are applied to a shard's state as it is at the commit. Changes that commute, such as new links to one
inode, therefore hold their lock in a shared `update` mode and share commits. A new link first waits for the
holders that were prepared when it arrived, so that it is younger than every acknowledged link. Two changes commute with no other change of a link, because they decide where
the file's bytes count. The removal of the oldest link holds the lock exclusively, and a change of the size holds it shared.

Moving a directory to another parent locks the `link` group of every ancestor of the destination, which excludes a
detached cycle. Each coordinator remembers the ancestors that it has found and guesses them in later moves.
A move that had to restart three times excludes all other directory moves.

A coordinator with 6 running transactions collects the decisions of renames to absent names for up to 4 ms, and delivers them in one message.

- **Permissions.** No plan runs after the prepares. So each participant checks the directories' modes again as it prepares, against
  its server's cached values.
- **Aborts.** After a refused prepare, all locks stay held until the erasure of the staged row is durable.
- **Failover.** A new coordinator that finds a staged row asks every participant whether it has prepared, and commits if all have.
  Before it answers, a participant journals that it refuses all further prepares of the old coordinator's term.
- **Doubt.** A participant that hears nothing asks the coordinator's shard. A transaction that is neither running, staged nor decided there has aborted.

A decided step cannot be refused, and every new leader repeats it. So applying one never stops a server. A step can contradict a shard's rows only
after another shard has lost data, as when a name's inode is absent. The shard then skips that step, applies the others, counts it in
`txn.inconsistency_skipped` and logs a warning; [`scrub`](../docs/guide/maintenance.md) finds what is left. Of two results with one client and sequence number, it keeps the first.
It never prepares such a pair: while a prepared transaction would store a mutation's result, any other mutation with that number waits.

Some transactions take two rounds: the plan runs again after the votes, and the decision commits it. These are splits, merges,
`set_times` of a directory, batches, mutations that fail, and retries after a participant could not confirm a mode.

| Step | Coordinator | Last agent |
|---|---|---|
| 1 | Journals the staged row, and waits for its commit | |
| 2 | | Checks what a participant would, removes the link, and answers after that commit |
| 3 | Answers the client. Applies its steps and erases the staged row, in an entry that nobody waits for | |

That is one transaction row instead of three, and two messages instead of four. The agent is never prepared, so only a gather of the name's directory waits for it, at the coordinator.
But the client waits for two commits in a row. A coordinator therefore does this only while it runs 6 transactions and input waits 0.5 ms for its event loop,
only for the link with which the file was created, and only once for each unlink.

- **Resent requests.** A copy that finds the link removed reports success. A refusal also ends the earlier copies that still wait there, and the coordinator
  accepts only the answer to its latest copy.
- **Failover.** A new coordinator has the agent end the old term, as above, and commits if the link is gone. A backup or a scrub applies the same test to its cut.

A rename onto a contended name would hold that name for a whole transaction. After a conflict, its coordinator therefore
**delegates** it to the shard of the destination. That shard runs up to 256 waiting renames as one transaction, in which each replaces
the file of the previous one. For the next 250 ms plus twice its latency, further renames onto that name are delegated at once.

Each rename has its own permission checks. The shard of its source is a participant: it confirms that the request is still awaited
and has no result, and it stores the result, where a resent copy finds it.

A rename runs alone if it would fail, moves a directory, has flags, or comes from a session with explicit locks or carries a lock fence. It also does if the recall of
its source takes over 75 ms, or that of its batch half a lease (1 s at most).
