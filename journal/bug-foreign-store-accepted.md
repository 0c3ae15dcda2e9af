# Another cluster's journal and store replaced the namespace

Found by an independent test of replication, disks and membership, by a model.
One server got the `journal/` and `store/` of another cluster. Its logs won the recovery elections, and all 64 files were lost.

## Cause

Only `data/identity` named the cluster and the server.

## Fix

`journal/` and `store/` each have the same file. A server refuses another identity before it changes any file, and adds a missing one.

## Tests

`foreign_store_accepted`, `DataDirectoryTest.RefusesTheJournalOrStoreOfAnotherCluster` and `AddsTheIdentitiesThatEarlierReleasesLack`.

## Cost

None. No format changes.

## Other options, and what remains

An id in the segment headers and in a row would have needed new formats, and opening the foreign store to read it. Directories that only earlier releases have opened name no cluster,
and must be accepted for the upgrade.
