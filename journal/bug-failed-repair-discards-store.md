# An error during a repair discarded a repairable store

Found by an independent test of the repair in place, by a model. It injected `ENOSPC` into one `mkdir` of a server that was replacing its damaged journal. The server moved its intact store away too, and started empty.

## Cause

`DataDirectory::open_storage` tries a new journal, a repair of the store, a copy of it, and then an empty start. It went on to the next after any failure, whatever its cause.

## Fix

It goes on only if the remedy cannot remove the damage. Any other error ends the start, and the next start tries the same remedy again.

Four failures still lead to the next remedy, because a restart would not cure them: a missing store, too little room for the copy or the lost shards, a file system without `RENAME_EXCHANGE`, and `EIO` while the tables are repaired.

The cost: after a lasting error, such as `EACCES` on a table, a server with a damaged store stays down until the operator corrects it or empties the data directory.

## Tests

`DataDirectoryTest.DiscardsNothingIfARepairFailsWithoutDamage`, which failed before the fix.

In a sweep with `strace`, `ENOSPC` was injected into each of the first 31 `mkdir` calls of a start with a damaged journal. Before the fix, 8 of them discarded the store. With it, those 8 starts exit, and the next start keeps the store.
