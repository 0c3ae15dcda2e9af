# Bug: Renames livelock at a round trip of about 0.3 leases

State: fixed. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `short_lease_rename_livelock`

With a lease of 100 ms and a round trip of about 30 ms between servers, renames never finish.

- Observed: renames between two directories with 16 fragments give `unknown` after 20 s, while others take 0.5 s:
  `round trip 28 ms, 3 sessions for each pair of directories: failed calls: ['rename: ETIMEDOUT', 'rename: ETIMEDOUT']`.
  In a sweep with a 6 s timeout, 22, 25, 40, 43 and 46 ms passed, and 28 to 37 ms failed.
- Repeated: 4 of 4 (an earlier version with fewer directories: 1 of 2). Control (lease 1,500 ms): PASS.
- Cause (a guess from the code; it predicted the range): src/server/transaction/remote_inputs.cc:138-143 fetches one missing ownership at a time, and falls back only if that grant
  is invalid on arrival. A grant lasts about L - 2 RTT, so the first directory's lapses while the second's is fetched. `begin_run` forgets it, and
  transaction.cc, `complete_plan` and `run_attempt`, loop without a limit. `complete_plan` does so with locks held, and cannot be cancelled.
- Fix: an operation fetches a directory's ownership at most once. If that grant is gone later, the plan locks the directory at its home, as for any that it cannot cache.
  The script is the test, run by hand: three simulator scenarios with round trips of 22 to 46 ms did not livelock without the fix, and were dropped. Such an operation has one more participant.
- Same mistake (not run): any lease, at a round trip of about 0.3 L.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.
