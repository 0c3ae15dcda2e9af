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
