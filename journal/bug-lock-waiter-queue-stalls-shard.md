# Writers behind a dead lock holder stall every server

**Found by** an independent test of the namespace, locks and totals, by a model that wrote none of the code. Script: `lock_waiter_queue_stalls_shard`.

**How it showed.** 30,000 truncates waited for the explicit lock of a killed client. All timed out, while the servers stalled in turn.

**Cause.** Each waiter that left walked the whole queue and woke the next, all in one iteration and outside the work queue. The watchdog silenced
the leader before the break of the lock had committed, so its successor waited one lease and stalled in the same way.

**Fix.**

- `PlanAdmission` admits a mutation again after each wait, within a budget for each shard. A locker takes its turn before it leaves its queue, and no second one, in which it could be overtaken.
- Each group has its own queue, so a wake-up looks at four waiters at most.
- The breaker keeps its position until the break has committed.
- The lock table removes a holder and finds a prepared one without a scan. A waiter for all prepared holders waits for the latest first.

Two designs were rejected on paper. A turn in the work queue's mutation class would put each waiter behind its user's whole backlog. Waking all waiters for
log space to test it again is quadratic in itself.

**Tests.** `ManyWaitersTest` in the simulator has 30,000 writers behind a lock, a grant and a recovery, and bounds the mutations of one iteration.
`LockFairnessTest.NoWaiterRunsBeforeTheBreakOfALockHasCommitted`.

**Cost.** A write that breaks a lock waits for one more commit. Each held transaction lock takes one more allocation.
