# Concurrent relocks at the limit disabled a session

**Found by** an independent test, by a model, from a lead in the code. Script: `concurrent_relocks_disable_session`.

**How it showed.** With 256 explicit locks, two threads relocked one inode with overlapping groups. Every later mutation of the session, the unlocks included, gave `EINVAL`.

**Cause.** `ExplicitLocks::reserve` admitted any number of calls that each replace the same entry. Their replies split it, so mutations carried 257 fences.

**Fix.** At the limit, only one replacing call may be in flight.

**Tests.** The script, and `MutationTest.ConcurrentRelocksStayWithinTheLockCount`.

**Cost.** At exactly 256 locks, a second concurrent relock gives `ENOLCK` even if it would have fitted.
