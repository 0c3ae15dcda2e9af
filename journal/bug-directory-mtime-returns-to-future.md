# A directory's mtime stays in the future after a clock is corrected

**Found by** an independent test of the [fix of mtimes that went back](bug-directory-mtime-goes-back.md), which caused it, by a model. Script: `directory_mtime_returns_to_future`.

**How it showed.** A server ran once with its clock a year ahead. After the correction and a touch, the next create set the directory's mtime a year ahead again.

**Cause.** A step never lowered its part's mtime, and `set_times` only hides that value until the part's next change.

**Fix.** A step replaces an mtime that is over 60 s ahead of both its own time and the applying server's clock. The step's time alone would not do, because a step can be applied hours late. The time of a
`mkdir` is a lower bound only within 60 s too. Resetting the parts in `set_times` would have needed a new stored step, and a touch.

**Test.** `DecidedStepTest.OnlyAnMtimeFarAheadOfTheClockIsReplaced`.

**Cost.** If the servers' clocks differ by over 60 s, a directory's mtime can go back.
