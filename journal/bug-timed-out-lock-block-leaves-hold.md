# A lock block that timed out left a hold that later blocks did not release

**Found by** an independent test of the fixes to explicit locks, by a model. Script: `timed_out_lock_block_leaves_hold`.

**How it showed.** A program retried a `lock` block that had raised `UnknownOutcomeError`. After the retry had ended, another session's write waited a lease.

**Cause.** Since [the fix of the locks' identity](bug-unlock-releases-other-lock.md), a scope replaced no hold and released only tokens that the session knew.

**Fix.** After a `Lock` with an unknown outcome, the end of a scope also releases its groups of the client's older holds that the session does not know.
It does not while a `Lock` is in flight, whose hold is unknown too. A `Lock` that begins later has a greater token, so a late copy of the unlock spares it.

**Options that failed on paper.** A resend in the background could acquire a lock that nobody needs, and break another session's. Releasing all
unknown holds, whatever their age, could end the hold of another thread's new block.

**Test.** `ExplicitLockScenario.EndOfAScopeReleasesAnEarlierLockWithAnUnknownOutcome`.

**Cost.** None in formats. Until such a scope ends, the hold delays the first waiter by one lease.
