# The locks of dead holders never end

**Found by** independent tests of locks and of faults, by models that wrote none of the code.
Scripts: `shared_lock_limit_never_breaks`, `dead_file_lock_survives_elections`.

**How it showed.** Behind 8,192 abandoned shared locks, every further one failed with `ENOLCK`. And a dead client's file lock lasted for as long as its shard changed its leader every 9 s.

**Cause.** The plan of a shared lock failed at the limit, which cleared its intent, so the barrier that breaks the oldest holds never saw it. The unit test called the barrier directly.
The age of a lock lease was only in memory.

**Fix.** The plan no longer fails at the limit, and the barrier breaks only shared holds for it. An authority subtracts the age from the stored duration of a lease that is overdue, or inherited and
not yet renewed. A renewal restores the duration, and is answered after that has committed. A new field for the age would have changed the format.

**Tests.** `LockHolderLimitTest.APlanAtTheLimitReachesTheBarrierAndBreaksOnlySharedHolds`, and in the simulator `FileLockScenario.RepeatedElectionsEndOnlyTheLockOfADeadHolder` and
`ARenewalRestoresTheWholeLeaseAtTheNextAuthority`.

**Cost.** After a change of leader, each lease with locks takes up to four writes until its next renewal. A leader that serves for under 0.75 s adds nothing to the ages.
