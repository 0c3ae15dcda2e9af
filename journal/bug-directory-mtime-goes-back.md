# A directory's mtime goes back

**Found by** an independent test of recorded histories under faults, by a model that wrote none of the code. Script: `directory_mtime_goes_back`.

**How it showed.** After a rename into a directory and a create there, the directory's mtime was older than the start of the create, in 118 of 200 rounds.

**Cause.** A transaction is acknowledged before its participants apply it. The create committed first, and the rename's step then assigned the older time of its plan.

**Fix.** A step never lowers its part's mtime. A late one adds 1 ns, so that a reader who compares mtimes still sees a change. The new name of a
rename within one directory does not, because no gather waits for that step. The time of a `mkdir` or a touch is a lower bound too, against a step that was
planned before it or on a slower clock.

The snapshots for gathers took the part's new mtime when a transaction was applied. With a maximum, that could be the time of an uncommitted create, which
a failover would undo. They now take the transaction's own time.

**Tests.** `DecidedStepTest`, and `ContendedTotalsTest.ARenameIntoADirectoryDoesNotUndoTheMtimeOfALaterCreate` in the simulator.

**Cost.** After a server's clock has stepped back by under 60 s, a directory's mtime stays ahead of it until it catches up. A `set_times` of only the atime ends the lower bound of a `mkdir` or a touch. If that bound was in effect, the
mtime then goes back by the skew of the clocks or the age of the plan. In a split directory, a late step can leave the mtime unchanged, if another part has a later one.
