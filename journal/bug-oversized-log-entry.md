# A log entry of 0.1.0 over 64 MiB could not be replicated

Recorded by the project when it bounded handovers. It was not reproduced on real servers, where 0.1.0 would need over ten million stored results on one shard.

## Cause

0.1.0 could log a handover between two shards of one server as one entry above the frame limit. After the upgrade's restart, only the server with that longest log can win the recovery
election, and each of its appends would close the link.

## Fix

No release could send such an entry, so in a group of several voters neither it nor any later one has committed. A starting server drops them from the recovered log.
An entry of a sole voter stays. The voters that join it later receive a snapshot, which puts the entry below the stored position.

## Tests

`DurabilityTest.AnEntryThatNoFrameCanHoldIsDroppedAtTheStart`.
