# A second process ended the wait for the first one's grants

Found by a model that read the code for [two processes with one id](bug-superseded-process-still-votes.md). It was shown in a unit test, not on real processes.

## Cause

A new authority took a reassertion from any process of a server for that of the server. It assumed that an earlier process had renewed no lease since the start of the one that answered. If both ran, and the earlier
one reached only the previous leader, its clients could read a cached value for up to one lease after a write.

## Fix

The journaled row of a holder now names its process, or is empty while several may have a lease. Only an answer of the named process ends the recovery early. Earlier releases wrote the row empty, and ignore its value.

## Tests

`GrantRecoveryTest.AnotherProcessOfAServerDoesNotAnswerForTheRegisteredOne` and `HolderRegistryTest.*`.

## Cost

Up to two more log entries for each shard after a restart, and the first grant to a restarted server waits for a commit.

A change of leader within about one lease of a holder's restart now delays writes by a whole lease, not by the rest of one. The return of a shard to its restarted preferred server would often be such a change, so it now waits
until 1.25 leases after the previous leader's last contact, but at most 10 s.
