# A create lowers the mtime that a touch gave its directory

**Found by** the history checker's rule for directory times, in seeds 986 and 1490 of the simulator.

**How it showed.** A touch set a directory's mtime by one server's clock. An unlink on a server whose clock was 6 s behind then lowered it.

**Cause.** The time of a touch is a lower bound only if the directory's row has an equal mtime and ctime. The ctime never decreases, so it stayed
ahead if the `mkdir` had run on a faster clock.

**Fix.** A touch takes that ctime as the mtime, unless it is over 60 s ahead.

**Test.** `DirectoryTimesTest.ACreateOnASlowerClockKeepsTheTimeOfATouch`, and the rule itself.

**Cost.** After a touch, the mtime can be ahead of the server's clock by the skew of the clocks.
