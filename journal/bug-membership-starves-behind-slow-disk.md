# A change of membership starved behind a slow learner

Found by an independent test of the servers' recorded and suspected faults, by a model.
Clients wrote 8 MB/s, the new server's disk took 4 MB/s, and `replace-server` was incomplete after 70 s. Simulator seed 42742 showed the same.

## Cause

The learning phase needed every learner of every group to have been caught up within the same 2 s. Safety needs none of that.

## Fix

A learner must be confirmed, and respond. Only a majority of the target voters must keep up, so that the joint phase
does not stall commits, and a lag of at most `max_unacknowledged_bytes` counts as keeping up.
While that majority or an unconfirmed learner lags, `CatchUpThrottle` allows one byte of proposals for each two that it acknowledges.

## Tests

`membership_starves_behind_slow_disk`, `MembershipTest.ChangeCompletesBehindALearnerThatNeverCatchesUp` and `WritesSlowDownForLearnersThatTheTargetQuorumNeeds`, and seed 42742.

## Cost

A change can complete while a new server lags. If another server fails then, commits wait for it, as for any slow follower. A throttled write waits up to 0.5 s for each commit.

## Other options, and what remains

The first fix also required the log as of the configuration from each learner, and did not slow the writes for it. The script passed after 45 s, and then failed on a loaded host with the
learner confirmed. The likely cause is a change of leader, which moves that index to the end of the log.

Holding back all proposals until the learner has caught up would stop a shard for as long as that takes, and for good behind a hung disk. The throttle has a floor
for that reason, so a learner that cannot take two entries a second of each shard still holds up the change.
