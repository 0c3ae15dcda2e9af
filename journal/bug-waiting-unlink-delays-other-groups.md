# A waiting unlink delays writes that conflict with no lock

**Found by** independent tests of locks, by models that wrote none of the code. Scripts: `waiting_unlink_delays_other_groups`, `holder_write_queues_behind_own_waiter`.

**How it showed.** While an unlink waited for a lock on a file's xattrs, a truncation waited for the rest of that lease.

**Cause.** A writer that had to recall a grant joined the queue of explicit locks, and waited until it was first, even without a conflicting hold.

**Fix.** It passes the queue then. Only a writer that reserves groups keeps its position.

**Test.** `ValidatedRecallTest.AWriteWithoutAConflictingHoldPassesAWaitingUnlink` in the simulator.

**Cost.** None known.
