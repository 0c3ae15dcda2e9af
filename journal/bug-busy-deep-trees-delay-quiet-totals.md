# Bug: busy deep trees delay the totals of a quiet one

P4 says that a quiet subtree is exact within 5 s while the rest keeps changing. The design page says that a large deep tree delays others.

State: open. Found by an independent check of the manual's contradictions, by a model. Script: `tests/reproductions/busy_deep_trees_delay_quiet_totals.py`.

- Observed: beside 40 changing chains of 2,000 directories, a quiet chain was wrong for 12.8, 15.8 and 9.0 s, on a loaded machine.
  With the other chains idle, it took 0.1 to 0.3 s.
- Cause (read): `RollupCoordinator::run_rollups` takes all requests as one pass, and then pauses for 100 µs for each of its
  directories, which is 8 s here. A new request waits for that pass and that pause, and then shares the next pass.
- Untried fix: charge the pause to the requests that caused it, and let a request without such a debt run between two rollups of a pass.
  Passes share ancestors and their suspensions, so this is not a small change. Removing the pause would let rollups take the shards' whole time.
