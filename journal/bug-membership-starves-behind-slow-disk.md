# A change of membership starved behind a slow learner

Found by an independent test of the servers' recorded and suspected faults, by a model.
Clients wrote 8 MB/s, the new server's disk took 4 MB/s, and `replace-server` was incomplete after 70 s. Simulator seed 42742 showed the same.

## Cause

The learning phase needed every learner of every group to have been caught up within the same 2 s. Safety needs none of that.

## Fix

A learner must be confirmed, respond, and hold the log as of the configuration. Only a majority of the target voters must keep up, so that the joint phase
does not stall commits, and a lag of at most `max_unacknowledged_bytes` counts as keeping up.

## Tests

`membership_starves_behind_slow_disk`, `MembershipTest.ChangeCompletesBehindALearnerThatNeverCatchesUp`, and seed 42742.

## Cost

A change can complete while a new server lags. If another server fails then, commits wait for it, as for any slow follower.

## Other options, and what remains

A learner that a target quorum needs, and that is always slower than the writers, still holds up the change. Only delaying proposals would end that.
