# The rename of a directory that is being written to never finishes

**Found by** an independent test of the [fix of frozen totals](bug-totals-frozen-by-contended-lock.md), which caused it, by a model. Script: `busy_directory_rename_livelock`.

**How it showed.** At a round trip of 60 ms, one rename of a busy directory to a deep destination timed out after 20 s.

**Cause.** The rename held its source name for over 0.5 s while it acquired its other locks. That deferred two reports, which suspended the directory's moves, which restarted the rename.

**Fix.** A deferral counts only if the directory has moved since its previous report. Each suspension thus follows a committed rename.

**Test.** The script. `ContendedTotalsTest` shows that loops of renames are still suspended.

**Cost.** None known.
