# Recursive totals freeze under contention

**Found by** independent tests of totals and of recorded histories, by models that wrote none of the code.
Scripts: `totals_frozen_by_contended_lock`, `renamed_directory_totals_starve`.

**How it showed.** While clients repeated a failing `rmdir` of a directory, renamed it, or set the times of its parent, changes beneath it reached no ancestor for 10 s.

**Cause.** There were two. A report was deferred while its entry's name or part was locked, and polled every 20 ms, but contenders pass a lock directly to each other. And a
report names the entry, which a loop of renames had always moved by the time it arrived.

**Fix.** A report queues for the part and the name as a reader, which waits for one writer at most. It leaves after 250 ms, so that a stuck transaction does not hold up a rollup.
After two deferred reports with a committed rename between them, the directory's home keeps its renames at the write barrier until one is accounted, for at most 1 s.

Holding the directory's `link` lock instead would deadlock, because the report then waits for a name. Writing the entry despite its lock would lose totals, because a prepared rename
has copied it.

**Tests.** `ContendedTotalsTest` in the simulator requires exact totals 1 s after each create, beside four kinds of loop, and that the loops keep running.

**Cost.** A directory that is renamed in a loop while its contents change pauses its renames for about 20 ms and one commit for each report.
