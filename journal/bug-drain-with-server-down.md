# A drain beside a dead server stopped half the shards

Found by an independent test of replication, disks and membership, by a model.
With one of three servers down, `cluster drain 1` left 16 of 32 shards without a quorum, and every other command was refused.

## Cause

The learning phase ended when the old quorum and the learners were ready. A target voter that already was a voter is no learner, so nothing checked it.
The joint phase then needed the dead server, and cannot be amended.

## Fix

A group is settled in the learning phase only if a majority of its target voters is confirmed, responds and keeps up. The change thus stays where a command can amend it.
The command also refuses at once, if a shard that has a quorum now would have none among the servers that answer.

## Tests

`drain_with_server_down`, `MembershipTest.ChangeWithoutATargetQuorumStaysAmendable`, `RandomFaultsTest.NoChangeStopsAClusterWhoseServersStayDown`.

## Cost

None.

## Other options, and what remains

A check in the command alone would race with failures. A joint phase never goes back, because a server may already act on the next phase. A failure
after the joint phase has begun is therefore still covered only by the smaller of the two tolerances.
