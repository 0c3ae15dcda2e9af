# Bug: the holder of one group queues behind a waiter for all, and loses its lock

State: fixed. Found by a model that read the code.

- **Symptom.** A holds the xattrs, B waits for all groups, and A locks the size. A waited behind B, who broke its lock after a lease. Its next write failed with `lock_lost`. An upgrade in a nested scope did the same.
- **Cause.** Only the groups of the enclosing lock passed the queue, in no stronger mode, and only for scopes.
- **Fix.** A nested lock passes on any groups if no other client has a conflicting hold. Plain locks nest too. One that was nested encloses no other, so a session's threads cannot pass a waiter in turn.
- **Tests.** In `ExplicitLockScenario`: `NestedLockOfAnotherGroupOrModeDoesNotQueueBehindAWaiter`, `NestedLockWaitsForTheHolderOfItsGroup` and `ChainOfPlainLocksQueuesBehindAWaiter`.
- **Not covered.** A scope inside a plain lock, and the reverse, still queue. **Cost.** None.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code.

`nested_locks_starve_writer`: nested locks passed a writer that did not conflict with the enclosing lock, so nothing ever ended their right to pass. Now one passes only if its enclosing hold blocks
every waiter for its groups, and no writer has reserved them. The test is `NestedLockQueuesBehindAWaiterThatTheEnclosingLockDoesNotBlock`.

## A waiter behind a blocked one

A later independent test showed that an upgrade still queued if a shared locker waited behind a writer that the enclosing lock blocks (`nested_lock_queues_behind_blocked_waiter`). It is enough that the enclosing lock blocks the
first waiter of each queue: that one breaks it within a lease, so the right to pass still ends. Test: `ExplicitLockScenario.UpgradePassesASharedLockerThatWaitsBehindABlockedWriter`.
