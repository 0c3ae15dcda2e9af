# A new lock block succeeded on a broken lock

**Found by** an independent test of the fixes to explicit locks, by a model. Script: `new_lock_block_shares_broken_lock`.

**How it showed.** Four threads of one session read two xattrs in short shared blocks, while another session updated both in exclusive ones.
Of 975 reader blocks, 244 read half an update, and all shared 4 tokens. Threads with short exclusive blocks also starved another session.

**Cause.** [The fix of the locks' identity](bug-unlock-releases-other-lock.md) gave a new scope the token of any open scope that covered it, without
a message. While blocks overlapped, the hold was never released, so the waiter broke it. Only a write noticed that, so readers passed the dead token on.
The history checker exempted shared tokens, which hid the bug from the simulator.

**Fix.** No token is shared: each scope acquires its own hold from the servers, and the checker has no exemption.

- A nested scope must still pass the queue, or the waiter breaks the enclosing lock. Its `Lock` names the enclosing holds in its fences, and the
  authority skips the queue only for groups that those still hold.
- Only the outermost scope of the same thread encloses others. `Client::make_lock_scope` gives each thread its own range of numbers.
- The time that dropped requests have waited is kept for each client's oldest hold, so that nested holds do not restart it.

**Options that failed on paper.** If every scope queues, two sessions with nested blocks break each other's locks without end. If every scope of a
holder passes the queue, overlapping threads delay the waiter for a lease, and then lose their locks. Sharing a token for a lease has the same fault.

**Tests.** In `ExplicitLockScenario`: `ScopeInsideABrokenOneWaitsForTheNewHolder`, `ScopeOfAnotherThreadQueuesBehindAWaiter`,
`ChainOfOverlappingScopesQueuesBehindAWaiter` and `NestedScopeDoesNotQueueBehindAWaiter`.

**Cost.** A nested block costs a commit at each end. A block that waits for another thread's block on the same groups loses its lock if a waiter
arrives between them. No format changed.
