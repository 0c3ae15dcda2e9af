# An old journal dropped entries that were acknowledged later

Found by an independent test of replication, disks and membership, by a model.
A server started with an old `journal/` beside its current store, became `up`, and acknowledged 64 creates. After its next
restart and the loss of another disk, 14 of the 64 files were gone.

## Cause

Recovery ignored a run of entries that did not continue the store's position, but only in memory. Later entries joined that run in the journal,
and the next start ignored them with it.

## Fix

`recover_raft_states` names the shards with such a run, and the replicator appends a `ResetRecord` for each before any other record. The start does not wait for its
sync, because the journal's order suffices. With `failure_tolerance` 0 the same mismatch means lost changes, so the server refuses to start.

## Tests

`old_journal_drops_later_entries`, `DurabilityTest.EntriesAfterAnOldJournalSurviveTheNextRestart`, and
`RandomFaultsTest.KeepsGuaranteesWithMixedImagesAndSecondProcesses`. The other seeded runs require that no crash causes a mismatch.

## Cost

None.

## Other options, and what remains

Comparing terms in the reader does not work, because a stale entry can have a higher term than the store's position.
With one copy, an old journal whose entries happen to continue the store cannot be told from the current one.
