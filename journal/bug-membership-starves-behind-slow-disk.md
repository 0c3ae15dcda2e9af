# Bug: A change of membership starves behind a slow learner (also simulator seed 42742)

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `membership_starves_behind_slow_disk`

Replacing a dead server never completes while clients write faster than the new server's disk.

- Observed: the namespace is 4 MB, clients overwrite 8 MB/s, and the new server's disk writes 4 MB/s (LD_PRELOAD): `after 70 s with writes of 8.0 MB/s, the change is complete: False`.
  It is still incomplete 25 s after the writes stop, though a snapshot would take about 1 s. Status says only `It needs each new server to be up`.
- Repeated: 3 of 3. Control (0.5 MB/s): PASS after 7 s.
- Cause (read): src/server/replication/raft/leader.cc:97-109 needs every learner caught up within 2 s, and nothing slows the writers. Guess: the learner replays
  the retained log (up to 1 GiB), and never gets the much smaller snapshot.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.
