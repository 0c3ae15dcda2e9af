# With one copy, missing data was served silently

Found by an independent test of the servers' recorded and suspected faults, by a model.

- `sole_copy_empty_data_served`: a server with tolerance 0 started without its `data/`. It served its shards as empty, and gave 15 inode numbers out again.
- `sole_copy_journal_tail_lost`: after a power loss, a flipped bit in the journal's last batch passed for a torn write, and an acknowledged file was gone.

## Cause

The only mark of an earlier start was in the data directory. The files `SEQUENCE` were never synced, which relies on replication.

## Fix

Empty data without the file `first-start` counts as lost; see [the former sole voter](bug-grown-cluster-loses-one-disk.md). The shards then do not serve.
While the current or the target tolerance is 0, the journal syncs `SEQUENCE` before it reports a batch as durable. The store always syncs its own.

## Tests

Both scripts, and `DataDirectoryTest.AbsentDataCountsAsLostAfterTheFirstStart`.

## Cost

With tolerance 0, each journal batch takes two syncs in series instead of one. Each checkpoint takes one more.

## Other options, and what remains

A remote server that is copied again from a cluster directory which has seen no change of membership gets `first-start` again. With tolerance 0 and a lost disk, it then starts empty.
