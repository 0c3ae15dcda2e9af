# Bug: busy deep trees delay the totals of a quiet one

P4 says that a quiet subtree is exact within 5 s while the rest keeps changing.

State: fixed. Found by an independent check of the manual's contradictions, by a model. Script: `tests/reproductions/busy_deep_trees_delay_quiet_totals.py`.

- Observed: beside 40 changing chains of 2,000 directories, a quiet chain was wrong for 12.8, 15.8 and 9.0 s, on a loaded machine.
  With the other chains idle, it took 0.1 to 0.3 s.
- Cause (read): `RollupCoordinator::run_rollups` takes all requests as one pass, and then pauses for 100 µs for each of its
  directories, which is 8 s here. A new request waits for that pass and that pause, and then shares the next pass.
- Fix: a pass is limited to the oldest request and about one rollup of others, those with the fewest recent passes first. While requests are left over, the pause is 200 ms.
- Rejected: only capping the pause, since a request would still wait for two whole passes. The order of arrival alone has the same delay.
- Test: `DeepTrees.BusyTreesDoNotDelayTheTotalsOfAQuietOne`.
- Cost: with a backlog, rollups take a larger share of the servers' time, and ancestors that many requests share take part in each pass.
- Remains: the busy trees take turns, so the last change of one of them waits for a whole cycle, which grows with their directories.
