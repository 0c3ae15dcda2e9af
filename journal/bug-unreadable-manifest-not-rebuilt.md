# An unreadable manifest started no rebuild

Found by an independent test of replication, disks and membership, by a model.
With `EIO` from the store's `MANIFEST`, the server exited at every start.

## Cause

Only random-access reads reported `EIO` as corruption.

## Fix

Sequential reads do too, which covers `MANIFEST`, `CURRENT`, `IDENTITY` and the empty log. An unreadable `identity` or `SEQUENCE` counts as a corrupt one.

## Tests

`unreadable_manifest_not_rebuilt`.

## Cost

None.

## Other options, and what remains

`EIO` from listing a directory still stops the server.
