# A restored cluster adopted the old cluster's membership

Found by an independent test of the operator's tools, by a model.
One server of a restored cluster started beside the old cluster's `membership` file. All servers adopted it, and no shard served again.

## Cause

Only a checksum with the name hash seed tied the file to its cluster, and a restored cluster has the backup's seed.

## Fix

The checksum also covers the cluster id. A file of an earlier release counts only beside data that no later release has opened, and is then rewritten. Otherwise the server ignores it with a
warning, which is safe because it has the copy in `data/`, or is rebuilding.

## Tests

`restored_cluster_adopts_old_membership`, `DataDirectoryTest.TakesNoMembershipOfAnotherClusterWithTheSameSeed`.

## Cost

Release 0.2.0 refuses a `membership` file that 0.3.0 has written.
